# Simulating sixteen lanes

**The problem.** `sixteen-lanes` sends about 500 million packets through 2,000 copies of the protocol. It should run in 5 minutes on 32 cores, which allows
19 µs for a packet.

**The floor,** by estimate, is about 0.35 µs: one miss to memory for the sender's state of the peer and one for the receiver's set, at 100 ns each; 64 bytes
written, moved between cores and read, 60; a MAC, 40; the link's model, 50. `promise` took about 1.6 µs at `1e09b006`.

## The result

Release builds ran alternately on an otherwise idle virtual machine with 32 EPYC cores, with measured stakes and round trips. The host was busy during the
first two rounds. The newer build had stripes, partners, the changes below and [the fitted costs](simulated-costs.md).

| | wall, s | CPU, s | memory |
| --- | --- | --- | --- |
| `sixteen-lanes`, newer build | 172, 147, 117 | 3,004, 2,825, 2,437 | 19 GB |
| `promise`, `1e09b006` | 42, 41, 25 | 683, 664, 542 | 5.4 GB |
| `promise`, newer build | 49, 33, 36 | 885, 679, 769 | 5.3 GB |

So the target is met, at about 5 µs a packet, which is 14 times the floor, and with only 17 to 21 cores busy on average. **`promise` did not get faster.** Its
protocol changed between the two builds, so these runs do not show what the simulator's own changes gain on 32 cores.

## What each change gains

These are seconds of user CPU for `promise` with 1,000 nodes, 3 slots and partners, on 4 threads of a dev build. Each pair ran side by side, at loads of 50 and more,
so only the two figures of a pair can be compared. Every variant printed the same report.

| change | without, and with | gain |
| --- | --- | --- |
| Shards hold the nodes of one city, and not every 16th node. A relay's leaves then share a cache. | 85.7 and 80.0; 83.1 and 78.3 | 6% |
| Equal bare shreds share one copy, and a payload at its address is compared with the rebuilt set once. `memcmp` fell from 6.4% to 0.7%. | 88.4 and 81.0; 81.2 and 76.3 | 7% |
| Four bytes for each node in the link's model, and 61 locks for each table of the memo | 96.5 and 98.1; 83.8 and 84.2 | none on 4 threads |
| All three | 83.5 and 71.6 | 14% |
| All three, on 2,000 nodes and two blocks of 2 MB, where starting and idling are most of the run | 96.5 and 93.7 | 3% |
| Huge pages for the heap, in a similar run | 105.7 and 101.9, and 2.4 more in the kernel | none; dropped |

The nodes' notes are now merged into the record, where they were gathered and sorted. That was not timed by itself. The record grows with the pairs, at
about six entries each, and not with the packets.

## The first bottleneck was in the protocol

I expected transit to dominate. The first run with lanes took 91 s of CPU for 60 nodes and 12 slots. With 20 nodes, 44% of the time went on drawing a place's leader afresh at
every look-up, and 37%, partly the same, on repair's walk over every live place at every tick. The draws are now remembered. In a later profile of 250 nodes on stripes, partners' pushes took 14%, half of it for
drawing an index bit by bit, and finding the next slot to judge took 5%. A real node pays for all of these too.

## What was not built

| idea | why not |
| --- | --- |
| Batches as the unit of transit | A scenario gives each packet its own jitter and loss, so a batch does not arrive as one event. Filing, sorting and delivering are under a tenth of the profile. |
| A warm start | A whole run of 2,000 nodes with two blocks of 1 kB takes 27 s of CPU, which is 1% of `sixteen-lanes`. |
| No MAC for each packet | It would save 4 to 5%, but needs a way round authentication in the node's own code, and forged packets must still fail. |
| Payloads without reference counts | It would save about 4%, and needs leaked memory or `unsafe`. Holding the shred in place of its payload, in `PartialSet`, would give a part of that safely. |

The next things to measure are why a third of the cores idle, and what holds the 19 GB. Making the script and checking the record each run on one thread.
