# Bug 3017 (open): a late joiner forgets a fork without telling `pruned`

- **Found by** the explorer, and again by an independent check of a record of clients' calls.
- **Seen:** A node completes block 2, misses block 3, starts from block 4, and forgets the slots before that. Its subscriber never hears what became of block 2.
- **Why no event is right:** Take two runs that differ only in the parent of block 3, which is block 2 in one and block 1 in the other. Block 4 names its parent only by a hash, so the node cannot tell
  which run it is in. `pruned` would call a final block a loser in the first, and `rooted` would call a loser final in the second.
- **What would reduce it:** The node could trace the headers back before it forgets. That fails once its peers have forgotten block 3, as they do when all keep the same slots, and the call cannot wait for it.
  Keeping the block would break the call's promise. Neither was built.
- **For a client:** Drop the state of every block before the start that you name. The final ones among them never get `rooted` either.
