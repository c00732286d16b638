# The transport without a ledger

## The problem

Nearly every ledger has a block store. It could not have the broadcast without a folder, a chain and roots, and every block waited for its sync: 46 ms with syncs of 10 ms, against 7 ms with none, in an early measurement.

## How the node runs without a ledger

| option | verdict |
| --- | --- |
| The whole protocol over a store in memory | Forks and evidence grow until a root is named, so the node would have had to make up roots. |
| A driver that is generic over its state machine | The type parameter would reach the hook, the mailbox, the handles and the API server. |
| **One driver over an enum, `Layers`** | Chosen. Eleven calls are forwarded. The ledger's calls are a type of their own, which only a `Node` sends. |

Only the last was built. A `Node` dereferences to a `Transport`, so programs keep their method calls.

`kestrel node` needs `ledger = false`. Inferring it from an absent `data_dir` would let a damaged config run a validator that stores nothing.

## Serving from the client's store

The first proposal asked for a trait with `get(id)`. That cannot work, since a peer asks for a set by the set's id, and only the last set's id is the block's. A set's id does name its slot, so the client is asked by slot and lane.
It is a stream of requests and not a trait, because the same form then suits async code and gRPC, and no thread of the node waits for the client.

## Slow readers

A queue of blocks for each reader would pin its own copy of the limit. Asking the packet thread for each block would cost a turn of up to 1.5 ms. So queues hold weak references to one list of the latest blocks.

## The trial

Four `kestrel node` processes of the dev build ran on loopback, with slots that follow consensus, and a Python client. The machine's load was about 100 on 32 cores, so **the times show only orders of size.** The first two rows are medians of five, and the others
are single calls, in ms.

| | 1 kB | 100 kB | 2 MB | 8 MB | 32 MB |
| --- | --- | --- | --- | --- | --- |
| `Publish` returns the id | 7 | 5 | 29 | 99 | 343 |
| a peer's client has the block | 9 | 10 | 72 | 166 | 654 |
| `kestrel get`, from memory | 13 | 15 | 21 | 46 | 151 |
| `kestrel get` at a restarted node, from a peer's client's store | 1,317 | 1,315 | 1,384 | 1,505 | 2,118 |

A vote took 1.7 ms from one Python client to another.

With `memory_bytes` at 20 MB, the processes stayed at 52 to 61 MB through 3,600 blocks of 20 kB. With 100 MB and blocks of up to 32 MB, they peaked at 195 to 205 MB. The node whose reader never read took no more than the others.

**The worst gap was the last row.** Until its client opens a slot, a node cannot tell that an old slot is over, so each fetch waited 1.3 s for the trees. A client that walks back a chain with slots of 400 ms would never catch up.
Once a later slot was open, a fetch took 10 ms for 10 kB.

Now the parent of a block that had to be asked for is fetched at once. A restarted node that had opened no slot walked back 60 blocks in 3.0 s: 1.3 s for the first, and then a median of 55 ms for 2 MB and 11 ms for 10 kB.
Asking at once for every block was not tried, since engines fetch each proposal by its id while the trees are still bringing it, and that would send most blocks twice. So the first fetch still waits.

## The bounds on memory

Each set of a block counts as its bytes, padded to whole KiB, and 2 KiB more.

Unfinished blocks have room for three largest blocks in each lane, 32 MB or half a second of the stream, whichever is most. Beyond that, the node drops those of slots that are no longer live.
While it cannot keep up with its packets, it drops live ones too, and gives half of the room to the blocks that it sends. A block that was dropped can be fetched.

The unread answers to `FetchBlock` share 32 MiB, beside a buffer for each. One that has lost its room fetches its block again when you read on, so give the call a deadline.

## When a block counts as sent

A block counts as sent once its whole first wave has left the kernel, or most of the peers that report to the leader have the block. The second takes a round trip more, and is the usual case at a very busy node.
If the kernel has no room for some of the wave, or still holds it after 2 s, the call fails with `NotSent` (`UNAVAILABLE`). The block is signed all the same, and peers can fetch it while the node runs.
What a queue drops on the way is lost like any packet, and the leader makes up for heavy loss only while it runs.
