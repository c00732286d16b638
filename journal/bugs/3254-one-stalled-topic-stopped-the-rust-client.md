# 3254. One stalled topic stopped all messages of the Rust client

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** With a topic stalled at four peers, a message of another topic to a fifth did not leave in 30 s.

**Cause.** Four pairs of peer and topic took all 192 turns.

**Fix.** The first call of each peer, topic and size has a pool of its own, of 384. Calls beyond 192 go on further connections, which close when they are no longer needed.

**Tests.** `stalled_topics_hold_up_no_other_call_of_the_client_and_none_is_refused`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** A busy client takes up to 17 of a listener's 128 connections. A long message counts as one more turn for each MiB, so that the node does not hold more for it.
