# 3407. A stall in mid-read passed for a queue

**Found** by a review of the design, and shown on real processes by an independent test of the system's limits. A nearly idle node said "overloaded, link" for 10 s after a stall.

**Cause.** Datagrams got the time at which the turn began. Those that were read after a stall seemed to have come early, and set the floor against which all later delays were measured.

**Fix.** The packet thread and the shards read the clock after each receive, and a shard also after it has taken datagrams from the core.
A receipt had the same mistake. If a shard had heard the peer after the core had read its clock, `held` was 0, and the peer's datagram seemed early to that peer. The receipt's `echo` now makes up for that, which old nodes read rightly too.

**Tests.** `faults::datagrams_that_are_read_after_a_stall_in_mid_turn_get_the_time_after_it` in `kestrel-node`, and `a_receipt_shows_the_true_lag_although_its_thread_has_stalled_while_another_read_on`. No test stalls a shard's thread.

**Cost.** One reading of the clock for each receive of up to 64 buffers. It was not timed.
