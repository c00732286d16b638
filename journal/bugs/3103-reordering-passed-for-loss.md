# 3103. Reordering passed for heavy loss

**Found by** an independent test on real networks, at `c58a1831`.

**How it showed.** Over two bonded paths of 50 ms, of which one was 1 ms longer, messages got 2.7 MB/s where one path gave 18. With 5 ms they got 0.6.

**Cause.** Quinn calls a packet lost once three others have overtaken it, and never adapts that. The controller then cut its window.

**Fix.** A packet is lost once it is 1.25 round trips old, or 128 packets behind, which is where quinn's receiver drops it anyway (`messages/src/hub.rs`). The script gives 14.6 MB/s against 16.5, and with 5 ms 14.7 against 18.0.

**Tests.** `datagrams_that_are_overtaken_are_not_sent_again`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** A lost packet is sent again up to a quarter of a round trip later. At 15% loss and 50 ms, messages get about 20 MB/s where they got 22.

**What is left.** Reordering by more than a quarter of the round trip, or by more than 128 packets, still counts as loss. Quinn does not tell a controller that a loss was spurious.
