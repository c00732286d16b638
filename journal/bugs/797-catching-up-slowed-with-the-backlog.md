# 797. Catching up slowed as live blocks piled up

**Seen** on real processes at `f09f8360`, by an independent test of the store. The rate fell from 146 to 2.7 blocks a second.

**Cause.** Each turn walked all the held blocks, to trace a root, to connect a block and to find the losers.

**Fix.** `chain/forks/tree.rs` keeps each block's children, the connected set, and a shortcut to the first ancestor that is not held.

**Tests.** `a_block_costs_no_more_for_a_day_of_others_being_held`, and `just bugs -k 797`. A first test ran a whole cluster, and was dropped: the test's own leader took most of its 156 s.

**Cost.** Two more entries in memory for each held block.
