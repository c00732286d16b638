# 3684. The example chain gave its node a start after its snapshot

**Found** by an independent test of the fix of 3452, which had brought it for validators.

**Cause.** When its node had lost its disk, the engine named its head in memory as the start. After its own restart it went back to its snapshot, and needed blocks from before that start.

**Fix.** The start is the block of the stored snapshot.

**Test.** `cases/user/3684_…`.
