# Sealed votes, and split messages

## The problem

[Votes](votes.md) could be read on the way, had to fit one datagram, and were passed to followers even if they were for one validator. Several control messages did not fit an MTU of 1,280.

## Sealing

| question | chosen | what lost, and why |
| --- | --- | --- |
| Which library? | `ring`, which QUIC already brings. It adds three packages to the node. | RustCrypto's would add six. |
| What is the key made of? | The pair key, the sender's key and the sender's process. | The X25519 secret, as first specified: it is not kept, and agreeing again takes 80 ms for a first vote to 2,000. |
| Is the receiver's process in it? | No. The vote names that in the clear, under the hop's tag, as it always has. | With it, a sender must hold each vote until it knows the process. Only the sender's restart can repeat a nonce. |
| What is the cipher's nonce? | The sender's own monotonic nonce, sent beside the vote. | The vote's nonce on the wire. That is by the receiver's clock, which is told anew now and then, so it could come round again. |

A vote grows by 33 bytes, and one of over 1,360 is now split. A share still counts 67 bytes beside the client's, so the rates that clients know hold.

## Long votes

A vote of 16 kB to 2,000 members is 35 to 52 MB. Ahead of all shreds it would stop a link of 1 Gbit/s for up to 0.4 s. So long votes have a queue of their own, and half of the link after their first 5 ms.
A receiver's burst is at least one longest vote, or on a slow link it would drop an honest sender's second share. A reader's queue counts a long vote several times, or it could hold 268 MB.

## Parts

The first specification numbered split messages with a rising 32-bit id. A new process would use the ids again, so a replayed part could be joined with new ones into a message that nobody had sent,
such as a root for a follower that trusts its upstream. The id is now 64 random bits. Four messages at once for each peer would not hold a burst of votes that jitter has mixed, so the room is counted in payloads.
Only the data payloads are admitted with their message, so a silent address pays for the others (T4).

## Results

Two nodes on loopback at an MTU of 1,500, in the dev profile on a crowded machine, 300 votes of each size (`message_calls`). Times are medians in ms. Every p99 was 5 to 7 ms, which is the machine's.

| bytes | library | gRPC | library, at 15% loss | lost then, of 600 |
| --- | --- | --- | --- | --- |
| 200 | 0.21 | 0.71 | 0.26 | 67 |
| 1,392 | 0.31 | 0.90 | 0.39 | 11 |
| 16,384 | 0.59 | 1.20 | 0.60 | 6 |

Through gRPC from Python, alternately and both in the dev profile, the medians for 200 bytes were 0.99, 1.50 and 2.36 ms before the envelope and the seal, and 1.00, 2.14 and 2.48 after. The machine was too busy for that to show a difference of under about half a millisecond.

A first vote to each process still takes a round trip more, for the `Clock` (V2). An `Alive` could carry that clock, which was not tried.
