# What one peer may take of the packet thread and of memory

Bounds counted packets, and a packet can have 17 kB or hold 88 messages. Bugs [3150](bugs/3150-long-maps-filled-the-memory.md), [3151](bugs/3151-short-messages-took-the-packet-thread.md) and [3409](bugs/3409-strays-filled-a-starved-shards-queue.md) came of that.

## Time

Each message is charged 20 µs of its sender's budget before it is parsed or copied. The budget is in the table that all threads share, so a sender gains nothing by spreading its messages over the shards' classes.

Every message of the specification's vectors was given to one node 6,000 times, from a member and from a follower, with stale and with fresh nonces. So were the longest lists. The times include the datagram's tag and the packing of answers, but no system call.
They are medians from the optimised test profile, on a busy machine.

| kind | takes, at worst | is charged |
| --- | --- | --- |
| replies, votes, probes, bookings and leases | 0.8 µs | 20 µs |
| requests, with their refusals | 2.0 µs | 20 µs |
| one shown header | 1.9 µs | 20 µs |
| seven of them | 4.7 µs | 60 µs |
| a part that is decoded at once | 3.1 µs | 60 µs |
| a status of 200 entries, to a node that pushes its sender nothing | 2.4 µs | 200 µs |
| a question about 80 places | 4.1 µs | 60 µs |
| 80 fingerprints | 18.5 µs | 260 µs |

So one peer gets about a tenth of the thread, and a further 2 µs or so for each answer that leaves in a datagram of its own. The charge itself takes about 15 ns: the best of three alternating runs was 250 ns for a `Nothing` with it, and 235 without.

### Wrong guesses

- The first charge went only by length, at 512 bytes. Eighty fingerprints have 409, so that would have left one peer most of the thread. The measurement found it.
- One budget for each peer would let a stranger silence a member by replaying its datagrams. Numbered repeats are dropped before the charge. But those of a former process and those of guests have no number that shows it, so they have a second budget.
  A guest's datagram counts as new if its time is later than any before.
- Charging each answer afterwards was dropped. The core cannot tell which of the two budgets drew it, so a recording could have spent the first. The only kinds that drew answers without a budget of their own were fingerprints and shown headers, which now have one,
  and stale nonces, which draw at most one `Clock` each.

### Honest traffic

`packet_too_many` counts what the budget drops. It stayed 0 in these runs:

| run | messages |
| --- | --- |
| `tiny-blocks`, simulated: 2,000 validators, 16 lanes, 15% loss | 9.5 million |
| simulated: 300 validators, 256 lanes, 15% loss, six cut off and catching up | 1.5 million |
| two real processes with links of 100 Gbit/s, one fetching 12,000 tiny blocks from the other in 6.6 s | 18,033 and 13,066 |

2,000 validators and 256 lanes were not run together.

By arithmetic, the most that an honest peer spends is half of its budget, on votes that are just too long for one datagram and go with the most recovery parts.

## Lengths

A `RelayMap` has at most 1,411 bytes. Any other kind has at most 2,048, but for votes and the probes of paths, which are never kept unread. So every room that counts packets now has a bound in bytes.
The room for unopened slots still counts them. Counting 128 MB there would have held a quarter fewer whole shreds, and dropped some that it now keeps.

## Queues

| queue | what bounds it |
| --- | --- |
| from the core to a shard | `Backlog`: one view, a room for packets by their length, and 65,536 other orders, beyond which the core waits |
| from a shard to the core | 32 MiB; a jumbo message and a loan of shreds used to count as one packet |
| trays, and the outbox | places by length, and bytes |
| the mailbox | semaphores for commands and for the bytes of blocks, and one result for each task |
| queries, downloads and a transport's answers | the server's 512 tickets |
| the keeper's file, and the signer | one task, and a count |
| votes for readers | places by length, for each sender |
| clients' reads | only the calls that clients keep open; no peer adds to it |

Only the first two were changed. The others were read, and not tested again.

A view goes ahead of the orders that wait. Keeping it in its place would keep one for each order, and an order that was given under a view never finds an older one this way.
