# Bug 2380: a sender reorders its datagrams beyond the receiver's window

- **Found by** reading the counters after a run in which nothing went wrong: `repeated_datagrams` was in the thousands on links that copy nothing.
- **Cause:** A datagram is numbered when it is packed. Urgent ones then pass bulk ones of their class, and several threads send a pile's chunks at once. A receiver takes what is 256 behind for a repeat (W4).
  With two lanes of 1 MB among five nodes on three busy cores, a capture showed 18 to 36% of one sender's datagrams of class 0 leaving too late, some by 900 numbers.
- **Effect:** Those count as lost, and their halves and messages are dropped. At an MTU of 1,420, one lane of 6 MB lost 5 to 7% of its halves, and none with `max_send_threads = 0`.
  At 1,500, repeats remained without send threads. No run lost a block.
- **Fix:** The send threads are gone. What waits to be sent keeps the order of its numbers for each peer and class, whichever thread sends it, and only messages overtake.
  That left 1,524 repeats in 9 blocks, all at the moment when a node widens: one thread then still has older datagrams of a class than another. So a receiver also remembers one stretch of numbers that were skipped at once.
  A larger window would have cost each of 2,000 lines a cache miss.
- **Still open,** but much rarer. The rest was not traced; two bursts that are overtaken at once would explain it, and so would strays, which several shards open. With GRO on a timer and 8 shards, 0.01 to 0.04% of the datagrams were repeats, where 3 to 9% had been.
- **Tests:** `field/sender_reorders_beyond_the_window.py` counted 45,000 to 58,000 repeats in 27 blocks of 6 MB, and now 0, 0, 0, 61 and 0 in 11 to 15 blocks, on a machine whose load was about 90. `of_older_numbers_only_a_burst_that_was_overtaken_as_a_whole_is_taken_and_only_once`,
  and `threads_that_help_are_woken_and_each_peer_gets_every_datagram_once_and_in_order`.
