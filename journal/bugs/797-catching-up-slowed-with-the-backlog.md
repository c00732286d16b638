# 797. Catching up slowed as live blocks piled up

**Seen** on real processes at `f09f8360`, by an independent test of the store. The rate fell from 146 to 2.7 blocks a second.

**Cause.** Each turn walked all the held blocks, to trace a root, to connect a block and to find the losers.

**Fix.** `chain/forks/tree.rs` keeps each block's children, the connected set, and a shortcut to the first ancestor that is not held.

**Tests.** `a_block_costs_no_more_for_a_day_of_others_being_held`, and `just bugs -k 797`. A first test ran a whole cluster, and was dropped: the test's own leader took most of its 156 s.

**Cost.** Two more entries in memory for each held block.

**A day behind.** `tests/bugs/store/a_day_behind.py` starts a real node 216,000 blocks of 100 bytes behind a chain that makes about nine a second. On an overloaded machine it traced
them in about 25 s, fetched 560 to 1,290 a second with no downward trend, and reached the tip after 272 s with at most 81 MB of memory. Every 97th block was read back, and was right.
That is one run, on tmpfs, with one peer and no archive. The store's example `history` made the peer's old blocks, so the script is not in `scripts.txt`.
