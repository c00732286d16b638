# 3250. Later messages overtook earlier ones when a follower became a validator

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** Of 82 confirmed messages, 40 came after later ones, once an epoch listed their sender.

**Cause.** A topic's queue has a line for validators and a slower one for others, and the sender's class chose the line.

**Fix.** While a key that was proved has messages in one line, its later ones join them.

**Tests.** `a_follower_that_becomes_a_validator_does_not_overtake_its_own_messages`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** One look-up for each message. A joiner stays in the slower line until its backlog is read.
