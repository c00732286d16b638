# 3264. After a failover, a follower could no longer call the validator

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** The new host fed the follower and sent it messages, but every reply failed.

**Cause.** The follower knows that upstream by its spare key, and so tried only the old host.

**Fix.** While a follower calls validators, it shakes hands every 2 s with those of its upstreams that no epoch lists. A spare that has taken over then proves the validator's transport key, and comes first among the routes. That works with spares of the last release too.

Remembering who has called would miss a new host that never calls. Dialling each upstream for each validator would cost a second tier up to 64 handshakes for one `SendToLeaders`.

**Tests.** `a_follower_calls_a_validator_at_the_spare_that_has_taken_over`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** One handshake in 2 s for each unlisted upstream, only while calls are made. The first call after a failover may wait 10 s for the old host. An upstream of the last release may count these handshakes as refused strangers.
