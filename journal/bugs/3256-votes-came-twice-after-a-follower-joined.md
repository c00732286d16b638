# 3256. Votes came twice after a follower became a validator

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** 50 of 50 votes came twice, at the joiner and at the follower below it.

**Cause.** A node left its upstream only for another feeder, and the upstream checked only at the start that its caller was a follower.

**Fix.** A member of the running epoch asks no upstream. An upstream ends a stream of votes when its caller is no longer a neighbour, which also covers joiners of the last release.

**Tests.** `a_follower_that_has_become_a_validator_gets_each_vote_once`. Its first form passed without the fix: the epoch must be added some time before it begins, since adding it closes the connection. Its script is in `tests/bugs/scripts.txt`.

**Cost.** None.
