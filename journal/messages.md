# Messages

## The problem

A chain that was written on `cc66ecaa` needed a second network. A follower could neither send nor get a vote, so no transaction could enter through an RPC node.
Among 2,000 members, one validator could send another 12 kB/s, and a stream on one topic had 19 of 20 votes on another refused. 50 MB took 49 s from five peers at 15% loss,
by retransmission that the chain's author wrote. Transactions crossed the wire in the clear.

The aims were 100 MB/s between two of 2,000 members, 50 MB in 15 s at 15% loss and a round trip of 50 ms, and under 5 ms more in the p99 of votes and blocks meanwhile.

All figures here are from one machine with 32 cores and a load of 55 to 150, so **every p99 has several ms of the scheduler in it.** Both nodes and a relay for loss and delay ran in one process.
`crates/messages/examples/bulk.rs` and `crates/api/examples/message_calls.rs` repeat them. Nothing ran on a quiet machine, or over a real network.

## The shape

| choice | instead of | why |
| --- | --- | --- |
| QUIC, by quinn | TCP with TLS | TCP needs a second port, cannot call a follower behind NAT, and makes all topics wait for one lost packet. |
| A crate on top of the node | a cargo feature | Features are unified, so one user of messages in a build would add them for all. The node still builds from 85 packages. |
| One thread with its own runtime | the caller's runtime | The calls then work on any runtime or none, and a busy client cannot delay an acknowledgement. |
| Raw public keys, with both names in the server name | certificates | An epoch may list another's transport key. So the key alone does not say who calls, or who was meant. |
| One connection each way | one for a pair | Only the dialler opens streams. Nothing must settle who wins when both dial, and closing an idle connection races with no call. |
| Datagrams of 1,232 bytes | finding the MTU | They fit every tunnel, and no probe can be mistaken under loss. It costs a sixth more packets. |
| Success is "in the listener's queue" | "taken by the listener" | With the latter, two nodes that each send and then read would wait for ever. An `ask` gives the stronger promise. |
| At most once | sending again after a lost connection | That needs ids that outlive the receiver's process. A call is repeated only if its last byte never left. |

## Flow control

QUIC's own is not enough. An unread stream uses up the connection's window, so one slow topic would stop all. A window that is large enough for speed is 16 GB among 2,000 peers.

So a receiver reads every stream at once, and the window is 256 KiB. A long message first asks for room in its topic, and then brings credit for exactly its length: quinn gives credit
when a window is widened, and takes none back when it is narrowed. A short message is sent at once, and dropped and sent again if there was no room.

Two earlier plans failed on paper. Giving the first 64 busy connections a wide window leaves the 65th slow for as long as the others stay open. Giving credit as soon as a waiting message has room
races with a sender that gives up, and each such race leaves credit for which nobody holds room. That is why the slow path has one more signal.

## The congestion controller

A cell lists every run. Votes and blocks of 10 kB shared the bottleneck, whose queue held 100 ms. Without messages, a vote's p50 was 25.5 ms and its p99 28 to 31.

| controller | seconds for 50 MB at 15% loss and 50 ms | MB/s through 100 Mbit/s | votes' p50 there | votes' p99 | blocks' p99 |
| --- | --- | --- | --- | --- | --- |
| Cubic | 0.04 MB/s, so about 1,200 | 10.7 | 94 | 126 | 513 |
| NewReno | 0.03 MB/s | 10.8 | 54 | 125 | 126 |
| quinn's BBR | 2.7, 2.3, 2.9 | 10.8, 10.8, 10.8 | 125, 125, 104 | 130, 129, 127 | 536, 668, 534 |
| **by delay** | 2.9, 2.7, 2.5 | 10.3, 10.4, 10.2 | 29.5, 29.4, 29.6 | 36, 34, 40 | 35, 34, 37 |

BBR bears the loss, but it fills any queue. That is 100 ms for every vote and shred to or from the node. So `congestion/` is ours, on quinn's trait, and retransmission is still quinn's.
It aims for 2.5 ms of queue, as LEDBAT and FAST TCP aim for theirs, and gives up 4% of the bottleneck.

| version | what went wrong |
| --- | --- |
| Once a round, scale the present window by the delay, and double it while there is none. | The delay is a round old, so the window overshot up to four times. The votes' p99 was 125 ms, and their p50 37. |
| Scale the window that caused the delay, every 8 ms, and grow by half. | The queue was right. But one late acknowledgement in a sparse step ended the growth: 50 MB took 6.2, 3.0 and 2.4 s, and 300 ms gave 0.5 MB/s. |
| Steps of a half, a third, or down to an eighth of the round trip. | In virtual time, a half left a queue of 68 ms after a route had grown, and a fifth let jitter cut the speed to 4%. The length was the wrong measure. |
| **Steps of 64 packets, or half a round trip.** | 300 ms gives 2.5 MB/s. |

- **A bottleneck without a queue** shows only as loss. Backing off above a fixed 22% used 58% of it and lost 28%, in virtual time. Backing off at 7 points above the usual loss, from the window
  that caused it, and then growing slowly uses 86% and loses 11%. Votes share that loss, so declare the true link. At 25% loss, messages got 0.4 MB/s.
- **A queue can be taken for a part of the route,** if it stood when the route got shorter or the connection began. It lasts until the connection pauses. Halving the window for a step every 3 s,
  as BBR does, put a queue of 12 ms on a plain path each time that it refilled, and a gentler dip 6.6 ms. Both were dropped. [A later design](the-base-of-a-route.md) has dips that cause no queue.
- A target of 2 ms left the votes' p50 where it was.
- It should yield to any flow that fills queues, such as TCP on the same bottleneck. That was not measured.

## The node's own link

The controller cannot know that a block is about to leave. So the node's own bytes are charged to a budget first, and messages get the rest of 92% of the link. The receiver paces its reading in the same way.
The node's pacer knows nothing of messages, which keeps them out of the protocol. A vote can therefore find up to 2 ms of them ahead of it.

| links of 1 Gbit/s | MB/s | ms of CPU for a MB, both ends | the p99 of votes, without and with | of blocks of 100 kB |
| --- | --- | --- | --- | --- |
| 2,000 members, all but two down | 105, 104, 106 | 6.1, 5.3, 6.7 | 2.3 → 3.0, 2.8 → 5.3, 2.9 → 6.0 | none arrive without live relays |
| 2 members | 104, 103, 102 | 6.3, 6.2, 6.5 | 2.2 → 7.2, 3.8 → 5.9, 1.9 → 6.2 | 5.6 → 9.8, 4.2 → 9.2, 4.5 → 7.6 |

Medians rose by about 1 ms, which is the packet thread's nap. Another three runs, at an earlier commit, had the blocks' p99 rise by 5.9, 4.6 and 8.0.
Through the lossy relay the votes' p99 rose by 13, 3 and 11 ms, out of about 100 votes each. With 10 Gbit/s declared, one thread at each end carried 255 to 295 MB/s, and the p99s rose by 4 to 10 ms.
**So the aim of 5 ms is met only in some runs,** and needs a quiet machine to settle.

## What each call costs

Medians in ms, one call after the other on loopback, in the dev profile. An `ask` gets its own bytes back.

| | 250 bytes | 1 MiB | 16 MiB |
| --- | --- | --- | --- |
| `send`: library, gRPC, command | 1.5, 1.5, 10 | 6.1, 7.7, 20 | 48, 59, 104 |
| `ask` | 1.5, 2.8, 11 | 11, 15, 33 | 100, 137, 210 |
| `send_to_leaders`: library, gRPC | 1.7, 1.5 | 6.2, 8.1 | 51, 62 |

The command's 10 ms are the start of a process. The worst gap is in the small calls, whose 1.5 ms are one nap of the packet thread for 0.4 ms of work.
Letting turns that read only QUIC come six times as often cost bulk a quarter more CPU, and left the votes' p99 as it was. Doing so only for turns of up to four datagrams costs bulk nothing,
and takes a small `send` to 0.25 ms through the library and 0.47 through gRPC, and an `ask` to 0.47 and 0.59.

### In a release build

The same program ran twice at `f0cc4c80`, on four cores that were set aside on a busy machine. These are the medians of the worse run, in ms, through the library and through gRPC.

| | 250 bytes | 1 MiB | 16 MiB |
| --- | --- | --- | --- |
| `send` | 0.24, 0.53 | 3.2, 4.7 | 44, 54 |
| `ask` | 0.31, 0.81 | 6.6, 11 | 90, 124 |
| `send_to_leaders` | 0.30, 0.63 | 3.3, 4.4 | 42, 51 |

| from the call to the reader | 200 bytes | 1,392 bytes | 16 kB |
| --- | --- | --- | --- |
| a vote | 0.43, 1.0 | 0.54, 1.2 | 0.69, 1.3 |
| a vote to a follower | 0.62, 1.3 | 0.81, 1.4 | 0.94, 1.6 |

An epoch with a new slot time took 1.7 and 3.2 ms for 4 members, and 23 and 25 for 2,000. `ForgetBefore` took 1.7 to 2.1 and 2.3 to 12 ms for 1,000 blocks, and 3.8 and 3.2 for 100,000, on cores and a disk that were shared.

`bulk` ran on the same build, first while other tests took the same four cores, and later with them to itself. A rise is that of the p99 during the transfer, in ms.

| case | shared cores | rise for votes; for blocks | own cores | rise for votes; for blocks |
| --- | --- | --- | --- | --- |
| 2 members, MB/s | 89, 96, 84, 91 | 1.1 to 2.2; −1.2 to 10.6 | 104, 104, 105 | 1.1 to 1.7; −0.7 to 1.3 |
| 2,000 members, all but two down | 88, 92 | 1.9 to 2.4 | 107, 107 | 0.1 |
| seconds for 50 MB at 15% loss and 50 ms | 4.4, 3.7, 3.4 | −1.9 to 4.3; −4.0 to 9.4 | 2.8 | none |

So the aims of 100 MB/s and 5 ms are met on cores that are free, and not on shared ones.
