# Bug 2380: a sender reorders its datagrams beyond the receiver's window

- **Found by** reading the counters after a run in which nothing went wrong: `repeated_datagrams` was in the thousands on links that copy nothing.
- **Cause:** A datagram is numbered when it is packed. Urgent ones then pass bulk ones of their class, and several threads send a pile's chunks at once. A receiver takes what is 256 behind for a repeat (W4).
  With two lanes of 1 MB among five nodes on three busy cores, a capture showed 18 to 36% of one sender's datagrams of class 0 leaving too late, some by 900 numbers.
- **Effect:** Those count as lost, and their halves and messages are dropped. At an MTU of 1,420, one lane of 6 MB lost 5 to 7% of its halves, and none with `max_send_threads = 0`.
  At 1,500, repeats remained without send threads. No run lost a block.
- **Open.** A larger window is the cheap way. The other is to number each rank apart, and to keep a peer's chunks on one thread. Neither was tried.
- **Test:** `field/sender_reorders_beyond_the_window.py` counts 45,000 to 58,000 repeats in 27 blocks of 6 MB, and none with blocks of 50 kB.
