# 2861. A head held back half of a band

**Fixed.** No block was lost. Up to two shreds of each of 16 sets reached everyone 30 to 100 ms late, and the code's margin had to cover them.

- **Found by** `kestrel bench --only median --cores 2`, whose p99 of relaying was 94 ms, and 3 at `cc66ecaa`. A print in `RelayQueue::send_due` showed the head's budget (R6) full in 3 slots of 25.
- **Cause:** a shred counts for about 7 ms at a member that is seldom a head. The budget's burst is meant to pass one tree, and took that for `sets_per_tree` shreds. With [bands](../bands.md) a tree has twice as many.
- **Fix:** the burst is that of a whole tree, so it doubles under a map with bands. In one run each, on a busy machine, the p99 fell from 98 ms to 33. The rest is probably a slot in which that member heads several trees.
- **Cost:** a hostile leader can draw 32 shreds at once from a rare head, where it could draw 16. A head sends each shred of a slot only once (R2), and a block of 8 MB has 16,000.
  So among 1,000 members or more the old burst already covered the whole slot. Where a shred counts for under 3 ms, as in small clusters, the burst is 100 ms as before. That is arithmetic: no attack was run on the sizes between.
- **Wrong guesses:** that the node had to ask for a relay map, and that its own link paced it.
- **Test:** `relaying::a_head_passes_on_all_the_shreds_of_one_tree_without_waiting`, which was marked as failing.
