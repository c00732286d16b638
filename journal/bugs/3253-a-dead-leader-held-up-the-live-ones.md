# 3253. With the Rust client, a dead leader held up the live leaders' messages

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** At 50 calls a second, a live leader got its transactions up to 36 s late.

**Cause.** A call keeps its turn for the 10 s that a dead leader takes to fail, and a topic had 48.

**Fix.** Calls to the leaders have 1,728 turns, on further connections. That carries about 170 calls a second of one client beside a dead leader, where it was 5. Faster ones still queue. Failing at once toward a leader that has just timed out would lift that, but would refuse messages to one that is back.

**Tests.** `a_dead_leader_delays_no_call_of_the_client_to_a_live_one`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** See [3254](3254-one-stalled-topic-stopped-the-rust-client.md).
