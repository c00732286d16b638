# 2861. A head holds back half of a band

**Open.** No block is lost. Up to two shreds of each of 16 sets reach everyone 30 to 100 ms late, and the code's margin has to cover them.

- **Found by** `kestrel bench --only median --cores 2`, whose p99 of relaying is 94 ms, and was 3 at `cc66ecaa`. A print in `RelayQueue::send_due` showed the head's budget (R6) full in 3 slots of 25.
- **Cause:** a shred counts for about 7 ms at a member that is seldom a head. The budget's burst is meant to pass one tree, and takes that for `sets_per_tree` shreds. With [bands](../bands.md) a tree has twice as many.
- **Fix, not merged:** [a patch](../unmerged/README.md) doubles the burst under a map with bands. In one run each, on a busy machine, the p99 fell from 98 ms to 33. The rest is probably a slot in which that member heads several trees.
  A hostile leader could then draw twice the burst from such members, and that has not been tested.
- **Wrong guesses:** that the node had to ask for a relay map, and that its own link paced it.
- **Test:** `relaying::a_head_passes_on_all_the_shreds_of_one_tree_without_waiting`, which is marked as failing.
