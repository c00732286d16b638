# 3100. Short messages and votes waited behind long messages of their connection

**Found by** an independent test on real paths, at `c58a1831`.

**How it showed.** Beside chunks of 4 MB on 50 Mbit/s, votes waited 1 s and short messages 7 to 10 s.

**Cause.** A long body's credit is a debt in quinn, which the reads of short traffic paid in place of getting credit.

**Fix.** Short traffic gives its own credit back, in parts of 32 KiB. Votes beside the chunks now take 12 ms, and 71 ms at most. It is the receiver that must be upgraded.

**Tests.** `long_messages_leave_the_credit_of_their_connection_to_short_ones`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** A peer can be about 96 KiB ahead of its window. [The page on stalls](../stalls-of-messages.md) has the options and the timings.
