# 808. Fetches of absent blocks starved others

**Seen** on real processes at `f09f8360`, by an independent test of the clients. Beside 900 fetches of blocks that nobody had, ten that every peer had did not come in 100 s.

**Cause.** Each round went through the wants from the first, so the repeats of the early ones took all of the pace.

**Fix.** Doubtful blocks take turns, with half of the pace and what others leave over. See [the design](../every-want-gets-its-turn.md).

**Tests.** `fetches_of_absent_blocks_do_not_starve_that_of_a_block_which_the_peers_have`, and `just bugs -k 808`.

**Cost.** None is known.
