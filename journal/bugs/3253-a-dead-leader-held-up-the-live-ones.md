# 3253. With the Rust client, a dead leader held up the live leaders' messages

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** At 50 calls a second, a live leader got its transactions up to 36 s late.

**Cause.** A call keeps its turn for the 10 s that a dead leader takes to fail, and a topic had 48.

**Fix.** Calls to the leaders have 1,728 turns, on further connections. That alone carried about 170 calls a second beside a dead leader, where it was 5.
Now the node also lets only 64 such calls wait for a leader that has been silent for 2 s (`messages/src/silence.rs`). The others fail for that leader at once, with the mark of not delivered, and so free their turns. That serves every client.

Failing all calls toward a leader that has just timed out would also have lifted the limit. But a client that sends little would then lose messages to a leader that is only cut off for a moment.

**Tests.** `a_dead_leader_delays_no_call_of_the_client_to_a_live_one` and `only_a_few_calls_to_the_leaders_wait_for_one_that_is_silent`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** See [3254](3254-one-stalled-topic-stopped-the-rust-client.md). Beyond 860 calls a second, a client's calls queue once for up to 2.5 s when a leader dies.
A leader that is back misses the calls beyond those 64 until the handshake's next try, which can take 5 s. Each dialled connection's counters are read twice a second.
