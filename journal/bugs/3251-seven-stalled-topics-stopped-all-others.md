# 3251. Seven stalled topics stopped all others

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** Beside seven paused listeners, a healthy topic took about 80 more messages.

**Cause.** Seven topics took all but an eighth of a connection's streams, and quinn announces free ones only beyond an eighth.

**Fix.** The first two calls of each topic and size have streams of their own. All further ones share a pool, and an assertion keeps the sum below quinn's threshold. Only the sender changes, so this holds toward the last release too.

**Tests.** `many_stalled_topics_leave_streams_for_a_healthy_one`, with twenty. Its script is in `tests/bugs/scripts.txt`.

**Cost.** Beside six stalled topics, or two toward a follower, a healthy one has two calls at a time.
