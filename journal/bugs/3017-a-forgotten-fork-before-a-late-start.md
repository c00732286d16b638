# Bug 3017: a late joiner forgot a fork without telling its subscriber

- **Found by** the explorer, and again by an independent check of a record of clients' calls.
- **Seen:** A node completes block 2, misses block 3, starts from block 4, and forgets the slots before that. Its subscriber never heard what became of block 2.
- **Why `pruned` cannot be right:** Take two runs that differ only in the parent of block 3, which is block 2 in one and block 1 in the other. Block 4 names its parent only by a hash, so the node cannot tell
  which run it is in. `pruned` would call a final block a loser in the first, and `rooted` would call a loser final in the second.
- **Fix:** The node says what it does know, in the new event `forgotten_before`: the lane's earlier blocks are gone, and get no further verdict. It comes live if a call deletes blocks that were never judged.
  Every replay of a lane that has forgotten ends with it, so a subscriber that was away hears it too. That needs nothing new on the disk. Older clients skip the event, as the .proto demands.
- **Not chosen:** Tracing the headers back before forgetting fails once the peers have forgotten block 3, as they do when all keep the same slots.
  An event for each block would need a new kind of record for its replay, for which older releases refuse the folder.
- **Tests:** `a_subscriber_hears_that_the_blocks_before_a_late_start_are_forgotten_even_if_it_was_away`. The explorer's model has lost its excuse: each such block now needs the event, and one that the node knew to have lost still needs `pruned`.
  The bug's script demanded `pruned`, which the argument above rules out. It now demands `forgotten_before` with the exact slot, and its control still demands `pruned`.
