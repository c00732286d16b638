# Bug 2210: on a very slow link, a transport calls a block sent that no peer gets

- **Found by** [a run of all scripts](../scripts-after-the-bookings.md), with the script of [bug 750](750-one-hop-trusts-undeclared-links.md). It showed in every run, on `cc66ecaa` too.
- **Seen:** The leader declares 1 Gbit/s and has 2 Mbit/s, behind a queue of 20 MB. `publish` of 3 MB succeeded at once, and the leader was killed. The kernel then held 8.3 MB for 18 sockets.
  The peer that was asked did not get the block, even once that queue had drained.
- **Cause:** A full socket is replaced unless the earlier ones [are seen to drain](../dead-neighbours.md) within 5 ms. At 2 Mbit/s a datagram takes 6 ms, so the link passes for a dead neighbour, and the kernel takes the whole wave.
  That is all that a transport waits for. At 8 Mbit/s the call failed with `NotSent` in three runs of three, as it did without send threads.
- **Fix:** A block is sent once the node's sockets hold nothing, or once the leader's echo confirms it, whichever is first (`node/src/driver/leaving.rs`). Each rule alone had lost, as the table shows.
- **Tests:** `just bugs -k 2210`. One script fails without the fix. The other keeps one peer's shreds in the kernel, and needs ten calls in a row to succeed.
- **What was left,** until [bug 3000](3000-a-published-block-reached-nobody.md) replaced this rule: With `later_waves = false` there is no echo, so a dead neighbour can fail the call. And a wave that has left can still be lost on the way: on a crowded machine,
  receivers with buffers of 212 kB dropped so much of 3 MB that three of six controls lost the block with its leader, before the fix as well as after it.

## What a kill loses

The kernel goes on sending after the kill: all 7.5 MB left in 30 s, and none was dropped. So the wave is not lost but late, and its leader is no longer there to repair it.
These are single runs of the script with other sizes. Which rule makes the peers give up on a late wave was not traced.

| block | the queue was empty after | peers that then had the block |
| --- | --- | --- |
| 200 kB | 1.7 s | 3 of 3 |
| 500 kB | 3.8 s | 3 of 3 |
| 1 MB | 9.5 s | 3 of 3; in another run, with 11 s, the one that was asked did not |
| 3 MB | 29 s | 0 of 3 |

## What was tried

A wave also waits in the kernel for a dead neighbour, or in a queue for one slow peer, and `publish` must neither fail nor wait for those. The kernel gives one count for a socket, whatever the peer.

| success means that | verdict |
| --- | --- |
| The sockets hold nothing (`SIOCOUTQ`). | **Built.** The script passed three times of three, and so did its control and bug 750's. But with one of four validators dead on the leader's subnet, 5 of 10 calls with 200 kB failed with `NotSent`, where none had before. The others took 0.7 to 1 s instead of at most 0.4 s. A plain socket stayed charged for 3.1 s for a dead neighbour. A busy relay's sockets may never be empty, either. |
| The wave's own sockets hold nothing, and a twin takes what follows. | Not built. It would do for a busy relay, but the dead neighbour's share is in those sockets. |
| The same, or their count stands still. | Not built. At 2 Mbit/s a plain socket's count stood still for 8 ms behind `tbf`, but for 225 ms behind `htb`, which keeps a GSO batch whole. Every block would wait longer than that while a neighbour is dead, and a slow peer's queue never stands still. |
| A later datagram has left, by its transmit timestamp. | Not built. It told the cases apart on plain sockets, judged by a second socket's count: a later datagram passed a dead neighbour's in 1 ms, and never passed those in `tbf` or `htb`. But it proves nothing under `fq_codel`, on a card with several queues or with a second interface, and some drivers give no timestamps. The kernel at hand had no `fq_codel`. |

None of these sees what a short queue drops. Behind one of 30 kB, the kernel dropped 98 of 163 packets, every send succeeded, and the count was zero after 115 ms.

Waiting only for peers would cover drops too. But it adds a round trip to every `publish`, which a client that awaits each block of a 50 ms slot cannot afford.
