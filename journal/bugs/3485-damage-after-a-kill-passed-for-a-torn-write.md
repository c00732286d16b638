# Bug 3485: after a kill, damage to the log's end passed for a torn write

- **Found by** an independent test of damaged disks.
- **Seen:** A node confirmed the floor 1,000 and was killed 0.3 s later. With the last 8 kB of its log zeroed, it started without a word, and signed slot 500.
- **Cause:** Only `head` shows that the last commit was durable. After a burst of commits it could lag by a second, and on an idle node nothing ever synced it.
- **Fix:** A floor or a term is confirmed only once `head` is synced too. That has a lock of its own, so it does not wait for a checkpoint. One more step of the upkeep follows 200 ms after each
  wake-up, and an idle node syncs `head` after a second. A start warns when it erases a torn end.
- **Tests:** `damage_to_the_record_of_a_confirmed_floor_never_passes_for_a_torn_write`, `the_upkeep_follows_the_last_commit_of_any_burst_within_one_period` and `a_store_says_where_it_erases_a_torn_end`.
- **Cost:** One more write and sync for each floor, term or other instruction. Blocks and roots pay nothing.
  Over gRPC on a busy machine, with the folder in memory so that the sync itself is free, the median `AllowSigningFrom` took 0.36 to 0.57 ms before and 0.40 to 0.56 ms after, in three alternating runs of 100 calls.
- **What is left:** A crash within about 200 ms of another commit, together with damage to both copies of its record, still loses it. Closing that takes a second sync for every commit.
  Zeros look like a commit that was never written, so those get no warning.
