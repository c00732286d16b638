# A node's pace, and where a vote waits

Under the [control law](law.md) alone, a vote's p99 was 73 to 760 ms beyond its path, and `allowance` was slower than without the law. Both had one cause: a node did not know the rate of its own link.
**The pace that answers this is not merged,** since [fault tests fail with it](#why-it-is-not-merged). It is in [`unmerged/pace.patch`](unmerged/pace.patch), with its page of the manual. Only the asking for clocks is in the product.

Every figure here is from the simulator, on **one seed** (21 unless it says otherwise), and the law was being changed meanwhile. So compare figures only within a row or a table.

## Where a vote waited

A temporary trace in the simulator timed each vote at each queue, from 3 s into an overload. These are p99s in ms, and the first includes 5 ms of jitter.

| case | the sender's link | the receiver's link | its socket | the whole |
| --- | --- | --- | --- | --- |
| `short-queue/1/0.9` | 85 | 1 | 2 | 138 |
| `short-queue/1/2` | 96 | 13 | 2 | 199 |
| `short-queue/16/2` | 102 | 5 | 2 | 250 |

- **The sender's link.** A leader handed a link of 60 Mbit/s its block at the declared 1,000. Its queue was full for the whole of its turn, even at 0.8 of the capacity and with no grant anywhere.
- **A round trip.** The parts do not add up, since the first vote to each member is refused for want of its clock, and sent again (V2). That was the 73 ms behind a policer, which has no queue. A node now asks for clocks beforehand.
- **The receiver's socket,** but only where processors are the limit. One socket holds shreds and votes in order.

## The measurement

A receipt says that the datagram sent at `t` was delayed by `d`. All that was sent between any earlier `s` and `t` had left by then, so the link carries at least those bytes over `t − s + d`.
The highest such bound is exact if the delay was the link's own queue. On links of 60 Mbit/s it settles at 59 to 61, and the first burst gives 59 to 88, since drops show later. A policer shows no delay, so there the peak rate is scaled by what was kept.

| option | result | kept |
| --- | --- | --- |
| One estimate a period from the median delay, and growth by 2, 4, 6%… whenever the pace is reached | The pace swung between 54 and 82. `short-queue/1/2` had 25% on time, against 97 without a pace. | no |
| An estimate for each receipt, and growth only as far as receipts show | The link's queue had a p99 of 9 and 21 ms at twice the capacity. | yes |
| Any loss of a fifth counts | Half of a few datagrams is often lost. Nodes took 16 Mbit/s for their links, and blocks were refused at 0.8 of the capacity. | no: 48 must be lost |
| Any rise of the delay counts | `routes-60/1` had 33 blocks cut, and `processors/1/2` 13% on time. | no |
| Only a rise that the way in does not share counts | Routes did no harm. But in an overload every link queues, and after a second a third of the nodes still had no pace. | only until the network is known to be full |
| A node that is behind in reading has no pace | `processors/1/2` went from 81 to 100% on time, as without a pace. | yes |
| The pace is always 6% over the link, less the queue | The queue never emptied, became the base delay, and crept up to 100 ms. | no: with any queue it is under the link |
| The hidden queue counts up to 120 ms, with no growth | `packets/16/2` stayed full at a grant that was too high, with 71 to 97% on time. With 240 ms and a growth of a tenth, among other changes, it had 100%. | no |
| Duty by the pace times the largest block over the likely one | Four of `allowance`'s slots 10 to 15 took over 440 ms. With the plain pace, none took over 280. | no |
| A new process lets pushes start slowly too | Not measured apart. It would slow the live blocks of a node that has just restarted. | no |

**A wrong guess:** I expected votes to wait at the receiver's link, where all lanes meet. Heads and relays smooth what they pass on, so it was never over 13 ms.

## What it gains

One build, with the pace and without it. Both ask for clocks.

| case | votes' p99, ms | blocks' p99, ms | of the capacity |
| --- | --- | --- | --- |
| `short-queue/16/2` | 105, then 43 | 1,002, then 509 | 132%, then 119% |
| `packets/16/2` | 103, then 38 | 777, then 562 | 151%, then 129% |
| `processors/1/2` | 171, then 149 | 696, then 700 | 104% for both |

So it costs a tenth to a seventh of the bytes under overload, since links are no longer filled by their queues. Without the pace or the clocks, the first case had 250 to 309 under earlier laws.

These are votes' p99s in ms at four times the capacity, on seed 22, with the same build:

| limit | one lane | 16 lanes | the least possible |
| --- | --- | --- | --- |
| short-queue | 40 | 93 | about 10: the jitter, and the pacer's 4 ms |
| long-queue | 35 | 134 | the same |
| clean-link | 49 | 96 | the same |
| packets | 46 | 103 | the same |
| policer | 6 | 6 | the jitter |
| processors | 173 | 188 | the longest turn, if votes had a socket of their own. That was not built |

The first two rows with one lane lost a node to a panic in a choice of peers for repair, which is mended. `short-queue/1/4` then had 52.

## Why it is not merged

Of the simulator's tests of overload and starvation, these four failed with it. Ten of the eleven in `congestion` had not finished, the protocol's suite and the patch's unit tests never ran, and nor did any real process.

| test | what happens | the likely cause, which was not traced |
| --- | --- | --- |
| `waves_that_fail_without_filling_a_link…` | At 60% loss four blocks are refused or never finished. | Each period's loss lowers the measurement again. The law tries whether sending less relieves a loss, and the pace does not. |
| `a_node_with_half_the_link_or_processor…` | A block takes 2.2 s to leave. | A node that sends mostly to slow members takes their queues for its own. |
| `no_block_is_refused_once_the_links_have_mended` | The same on seed 4. Four seeds failed without the pace too. | A pace rises only while it is in use, so a leader's first block after the mend is slow. |
| `leaders_of_an_overloaded_network_are_told…` | It failed without the pace too. | |

The patch's own test of votes has 51 ms, and wants 50. In one build, the broadcast's test of allocations for bare shreds failed, and it is not known whether the patch is to blame.

The family is that **a false pace holds back a block**, which no gain here is worth. A next try should let a pace delay nothing by more than a fixed time: beyond it, send at the declared rate, and let the law see the queue.
That would also replace the hidden queue, which is the part that needed the most tuning.

The product, with the later law and the clocks but no pace, has these figures at twice the capacity with 16 lanes. Its `allowance` has a p99 of 603 ms, with 99.96% on time, so the pace does not help that p99.

| limit | votes' p99, ms | signed bytes on time |
| --- | --- | --- |
| policer | 7 | 100% |
| short-queue | 105 | 96.8% |
| long-queue | 664 | 81.9% |

## What else is left

- **With 16 lanes a few nodes keep a full queue.** This was traced only in an earlier build. The estimate is in bytes, and can be too high while the base delay has a standing queue in it.
- **A node's first burst is always harmed,** and so is the first after a minute without harm.
- **Answers to repair are charged to the pacer, but do not wait for it.** A whole set takes a link of 60 Mbit/s for 30 ms.
- **`allowance` misses its aim of 300 ms.** Its p99 is 648 ms with every block on time, against 907 with four blocks late under the first law, and 587 before the law.
  Its p99 is about its worst block, and slots 0, 4 and 5 take 550 to 700 ms before most links have been measured: heads are given four times what they can send. Of the other 77 blocks, 13 took some member over 300 ms, and nine of those had the same remote leader. One of these took 750 ms, which was not traced.
  Only duty that starts slowly would spare the first blocks, and that would cost every network whose links are declared truly.
