# 3106. A cut of 7 s failed a message

**Found by** an independent test on real paths, at `c58a1831`.

**How it showed.** A long message failed 3 s after its path was back.

**Cause.** The sender's window was full, so it sent only probes, whose waits double. The receiver sent nothing of its own accord.

**Fix.** Both ends send a keep-alive after 1 s, and the congestion controller lets a datagram pass a full window after half a second of silence. So a cut of up to 9 s is survived.

The receiver's keep-alive alone was tried first, and failed one run in ten. Behind a full window, quinn holds back even the acknowledgement of that keep-alive, so the receiver gave up.

**Tests.** `a_long_message_outlasts_a_cut_that_is_shorter_than_the_silence_of_a_dead_peer`, and `a_full_window_lets_a_keep_alive_pass_and_is_then_full_again`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** An idle connection sends twice as many packets, for the minute that it stays open.
