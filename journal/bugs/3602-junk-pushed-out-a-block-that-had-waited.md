# 3602. Junk that an opening set free pushed out the honest block

**Found** by an independent test of the fix of 3409, which had brought it.

**Cause.** Each shard had room for twice its even part of what can wait for an opening. But a sender chooses the shard, and junk with low set numbers is set free first.

**Fix.** Each shard has room for all that can wait.

**Tests.** The test of the backlog in `plane/tests/seam.rs`, which had asserted the smaller room, and `cases/core/3602_…`.

**Cost.** If all of 16 shards are starved through many openings, eight times as much can wait as before.
