# Bug 3720: slow readers held up fetches of blocks that were in memory

- **Found by** an independent test of the fix of [bug 3537](3537-fetches-read-together-were-fetched-again-and-again.md), which brought it.
- **Seen:** While one client read eight blocks of 8 MB slowly, another got no block from the node's own memory in 10 s.
- **Cause:** An answer that had lost its place waited for one before it looked for its block. Four slow readers kept all places until they had finished.
- **Fix:** Such an answer first looks in the node's memory, and reads on from there without waiting, and takes a place if one is free. It waits only if peers must be asked (`api/src/server/fetched.rs`).
- **Tests:** `answers_whose_blocks_are_in_memory_never_wait_for_one_another`, and `just bugs -k 3720`.
- **Cost:** An answer without a place makes one call to the packet thread for each part, as in `c58a1831`.
- **Tried in vain:** If such an answer takes no safe place, the blocks leave memory under their readers, and the script of bug 3537 fetches 32 blocks, which is its limit.
- **What is left:** Answers whose blocks have left the node's memory still take turns, and the peers can forget a block meanwhile. The marked test is `a_fast_reader_whose_block_has_left_memory_does_not_wait_for_slow_ones`.
  Letting a waiter take a slow reader's place brings back bug 3537, and a waiter's own pace is not known. The fix to try is to fetch only the sets that an answer reads next, which needs a new call of the broadcast.
