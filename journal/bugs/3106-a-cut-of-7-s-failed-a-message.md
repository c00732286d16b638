# 3106. A cut of 7 s failed a message

**Found by** an independent test on real paths, at `c58a1831`.

**How it showed.** A long message failed 3 s after its path was back.

**Cause.** The sender's window was full, so it sent only probes, whose waits double. The receiver sent nothing of its own accord.

**Fix.** Both ends send a keep-alive after 1 s, so a cut of up to 9 s is survived.

**Tests.** `a_long_message_outlasts_a_cut_that_is_shorter_than_the_silence_of_a_dead_peer`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** An idle connection sends twice as many packets, for the minute that it stays open.
