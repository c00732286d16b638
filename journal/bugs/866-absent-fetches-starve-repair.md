# 866. Fetches of absent blocks starved repair

**Seen** on real processes at `f09f8360`, by an independent test of the clients. Hundreds of fetches of absent blocks stopped a node's repair of live ones.

**Cause.** Live slots came after all named blocks in a round.

**Fix.** That of [bug 808](808-absent-blocks-starved-a-fetch.md).

**Tests.** `fetches_of_absent_blocks_do_not_starve_the_repair_of_live_ones`, and `just bugs -k 866`.

**Cost.** None is known.
