# 3257. A short message starved behind other peers' long ones

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** At a receiver with 10 Mbit/s that read six long messages, 1,000 bytes failed after 60 s.

**Cause.** All readers slept until the same instant, and the first to wake took all the credit. The wait counted against the sender's patience.

**Fix.** Readers stand in line, with at most one long body among them. The node's own pace no longer counts against a sender. With that alone the message still took 3 s, since quinn hands out chunks of megabytes. So a turn is now 32 KiB at most.

**Tests.** `a_receiver_on_a_slow_link_reads_short_messages_between_the_parts_of_long_ones`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** [The page on stalls](../stalls-of-messages.md) has the options and the timings.
