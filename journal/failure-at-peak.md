# One failure at peak traffic

The aim is that at 80% of the capacity, one node's trouble costs the others at most a fifth of their p99. [The cases](overload-cases.md) define the runs.
**The changes below are [not merged](uplink.md#why-it-is-not-merged),** but for those of the last section, so the product still misses that aim with one lane.
Every figure is from the simulator, on seed 21. With one lane a p99 rests on 70 blocks, and so is about the worst of them.

## The cause

With one lane the failures cost 2.0 to 2.8 times, and mostly not by the failed node's duty. The leader's link was already full: its burst stood 100 ms in the queue, whose tail dropped the second copies.
Whatever else that leader sent, such as one answer to repair, went ahead of its next block, and pushed out first copies. In the traces, the bad blocks were the second to the fourth of a leader's turn.

| change | what it gains by itself |
| --- | --- |
| A node [paces its bursts](uplink.md), so its own block goes first on its link. | `starved-node/1` went from a p99 of 653 ms to 219, and `returning-node/1` from 908 to 490. With no fault it went from 365 to 182. |
| A leader that has no pace yet leaves out second copies if over an eighth of the members have one. | Not measured apart. It is for each leader's first turn. |
| Repair draws another peer in place of the running or the next leader. | Not measured apart. |
| A process that has been sent too much from its start keeps its repair within its grant. | `returning-node/1` went from 490 to 249, together with a slow start of pushes that was not kept. |

The returning node had asked for three times its link for 3 s, although it had a grant. It had never seen its paths without a queue, so it saw loss and no delay, and took that for a lossy path.

## The figures

The first column is the first law. The second has all of the above, the slow start of pushes, and a later law. Each cell has the p99 in ms, and its ratio to the same run with no fault.

| case | before | after |
| --- | --- | --- |
| `slow-minority/1` | 568, 2.63 | 338, **1.86** |
| `slow-minority/16` | 233, 1.25 | 207, 1.12 |
| `starved-node/1` | 609, 2.82 | 207, 1.14 |
| `starved-node/16` | 199, 1.06 | 192, 1.04 |
| `returning-node/1` | 442, 2.05 | 249, **1.37** |
| `returning-node/16` | 242, 1.29 | 202, 1.09 |
| `slow-disk/1` | 261, 1.21 | 180, 0.99 |
| `slow-disk/16` | 178, 0.95 | 187, 1.01 |
| `hung-disk/1` and `/16` | | 184, 1.01; 188, 1.02 |

A slow minority harms the four blocks that follow its fault, before it has a grant. No later one took over 210 ms. The returning node's own blocks count in its case.

## What still fails

| case | result | what the trace shows |
| --- | --- | --- |
| [2403](bugs/2403-a-busy-node-that-catches-up-is-late.md) | a live block is late on some seeds | Repair's slow start doubles by the clock, although the socket drops over half of each block. It reaches 470 Mbit/s before there is a grant. |
| `third-lies/16` | 97% on time | Liars that claim to lack everything draw 340,000 pushes, beside 17,000 shreds of first waves. Honest links fill within 100 ms. |
| `hot-lane/16` | 98.7% on time, and a p99 of 2 s | The first hot blocks are signed before any grant exists. An earlier pace, which took every rise of the delay for its own, had 100% and 320 ms, but longer routes fooled it. |
| `routes-150/16`, `pause-of-all/1` | a block takes 533 and 205 ms to leave | Not traced. Over 99% is on time. |
| `full-block/16` | one block is cut | Not traced. |

## Memory, and a slow disk's leader

A transport's unread fetches now [share one room](bugs/1622-unread-fetches-pin-a-transports-blocks.md). **One budget for all of a node's queues was not built,** so bugs 203 and 561 stand.

A leader's record of its slot joins the next batch of writes, however many are queued (bug 2025). Sending it alone would be sooner, but a leader of every slot on a disk with syncs of 200 ms would then commit nothing else.
It still waits for up to two batches. Only the queue's own test shows this; no slow disk was run.
