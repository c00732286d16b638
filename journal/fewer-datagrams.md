# Fewer datagrams

**On jumbo paths a first wave now takes a quarter fewer datagrams in the simulator, and took an eighth fewer on real machines.** Laps are still nearly empty, and they are what a collapse consists of.
At an MTU of 1,500 a datagram holds one shred. Lanes of small blocks save a tenth there while members queue, and one lane saves nothing.

## The problem

On [real machines](full-size.md) the kernel and the tunnels cost two and a half times what the nodes do. A tunnel's cost is for each datagram, and a GSO batch saves nothing there.
Jumbo datagrams were half full or less, a quarter to two fifths of the pairs needed a later wave, and a node was sent 2.2 bytes for each of a block.

## The counts, before any change

These are the datagrams that a node sends in a second, and in brackets the frames in each. Eight bare shreds fit a jumbo datagram, or six whole ones. The loss is 15%, and a tenth of the nodes go down.

| | 500 real, 2 MB, MTU 1,500 | the same, 9,000 | the same, 4 MB | 500 simulated, 2 MB, 1,500 | the same, 9,000 |
| --- | --- | --- | --- | --- | --- |
| first wave, bare | 5,943 (1.1) | 1,412 (4.3) | 2,680 (4.4) | 6,070 (1.1) | 1,680 (4.2) |
| first wave, whole | 992 | 297 (4.2) | 580 (4.2) | 1,020 (1.0) | 205 (4.1) |
| pushes | 1,497 | 593 (2.4) | 859 (2.5) | 1,060 (1.0) | 270 (3.8) |
| of those, blind | 91% | 96% | 89% | | |
| laps | 603 | | 13 (2.3) | 4 | 4 |
| probes and their answers | 223 | 191 | 192 | 290 | 300 |
| statuses | 129 | 50 | 78 | 70 | 62 |
| all | 9,448 | 2,601 | 4,464 | 8,570 | 2,590 |

The real ones are of 125 machines at the five sites, at `ebc4fa0f`. The simulated ones are for each slot that had a block, and their paths were taken to be surveyed.

**The first wave is not short by loss.** The real network lost each datagram by itself, even within a batch. With no pushes, the typical block completed at 96 to 99% of the nodes.
In the simulator 2% of the pairs take a push if no node is down, and 9% with the crashes. The rest on real machines is lateness: pushes race a first wave that is a little late, and a leader on a busy machine makes a whole block so.
So the first wave was not widened. **The extra bytes were mostly blind pushes** to the dead: 2.3 bytes for each of a block were 1.77 without later waves. Those, and the probes, were cut by other changes.

## Why jumbo datagrams were half full

1. **Every held batch but a block's first left as one set, and then the rest.** The leader asked whether to hold its sets while the batch before was still leaving. The set that had come meanwhile was then signed, and so went alone. This was so at any MTU.
2. **Eight whole shreds are two datagrams,** of six and two. A relay sent on each as it came, and one that had been lost came with the second copy, milliseconds later.
3. **A hold of 110 ms gathers five sets of a 2 MB block,** and the two rows of [a band](bands.md) left apart.
4. **Extra shreds followed the last batch,** which was a quarter to a half of the block. They came after all else, and saved no time.
5. **From 300 ms after its slot, a wave was relayed one shred at a time.** So a network that was short of packets was sent more: bare datagrams held 2.2 to 3.2 shreds in an overload.

## The design

- A leader waits for eight sets if they come within 130 ms, and otherwise for four. It sends both rows of a band at once, so four sets fill a leaf's datagram, and a lost one costs each set one or two shreds of about 164.
- A relay holds shreds for up to 15 ms while one of them lacks the other of its band. That needs no word from the leader, and any part of a band shows that it is one. Heads do not wait, and neither does a block of one set. Rebuilt shreds wait 2 ms.
- A last batch of four sets or more gets no extra shreds.
- A recipient's budget (R6) admits a datagram at a time. Its rate is the same. Its burst grows by up to seven shreds for each relay, and not in datagrams.
- Under stripes, at any MTU, while [some members lag](../docs/node-rules.md), a block gets no extra shreds, and its short set has a margin of two standard deviations in place of three.

The first four apply only once a node's survey has found jumbo paths, which takes 60 members. Nothing on the wire has changed.
Two patches that had waited are merged too: that of [bug 2861](bugs/2861-a-head-held-back-half-a-band.md), and [the law's walk over all members](crowded-cores.md#a-thousand-processes-again). Neither was timed again.

## What each change gains

These are a first wave's datagrams for each node and block, among 400 simulated nodes with 2 MB and an MTU of 9,000. Each row is one run, on one seed. Times are in ms.

| | datagrams | bare shreds in each | p50; p99 |
| --- | --- | --- | --- |
| before | 875 | 4.2 | 80; 153 |
| batches are not split | 702 | 5.5 | 73; 151 |
| that, with bands sent at once and runs of whole datagrams | 695 | 5.5 | 73; 149 |
| that, with four sets in a batch | 722 | 5.0 | 69; 143 |
| that, and relays wait for a band | 642 | 5.9 | 69; 145 |
| a wait for rebuilt shreds, on a like run | 10 fewer | | the same |

With 4 MB and no faults, dropping the extra shreds took batches of eight from 1,044 datagrams to 930, and batches of four from 1,099 to 1,049. Neither was later for it. It had been 1,194.

All of it together, with 3 MB and the crashes, on three fresh seeds. This was the prototype, whose settings are the merged ones.

| | datagrams | bare shreds in each | p50 | p99 | wire bytes |
| --- | --- | --- | --- | --- | --- |
| before | 918, 911, 890 | 5.2 to 5.4 | 115, 95, 122 | 168, 167, 170 | 1.72 to 1.75 |
| after | 681, 674, 664 | 7.0 | 124, 100, 125 | 171, 174, 183 | 1.60 to 1.63 |

Among 2,000 with 3 MB and no faults, one run of three slots went from 1,110 datagrams to 850, and from a p99 of 164 to 172. A fault in the estimate of the loss, since mended, made the second wave 13% wider.

**Real machines gained less.** Among 500 with 4 MB, a node's first-wave datagrams fell from 3,260 a second to 2,829, and the shreds in a bare one rose from 4.4 to 5.6. All datagrams fell from 4,464 to 3,159, mostly by the cut in blind pushes.
Those are single runs of `ebc4fa0f` and `f92a78cf`, at different times, and the second had a power cut. Its p99 was 399, against 336. Why its datagrams held 5.6 shreds and not 7 was not traced. Machines that stall for longer than a relay waits are my guess.

The next rows have 200 nodes on uneven machines, with 35,000 datagrams a second for every four. They give the share of the pairs within 1 s, on three seeds.

| | without | with | datagrams |
| --- | --- | --- | --- |
| late waves fill datagrams: 2 MB, MTU 9,000, before the rules on lag | 93, 29, 43% | 92, 57, 86% | 30% more, 10% fewer, 44% fewer |
| no extra shreds amid queues, under relay maps: 650 kB, MTU 1,500; not merged | 100, 76.5, 89.9% | 100, 76.5, 89.3% | 6, 0 and 3% fewer |
| that and the smaller margin, under stripes: 16 lanes, 1.2 MB/s, MTU 1,500 | 97.0, 96.2, 96.7% | 97.9, 96.7, 97.2% | 10, 10 and 11% fewer |

The last row was measured before a lag that most members share ceased to be told, so the rule may now apply less often.

## What it costs

- A client that reads a block while it is being made gets its early sets up to 130 ms late on jumbo paths, where it was 110.
- In batches of four a lost datagram costs a set two shreds. With 4 MB, 11 to 16% of the pairs then took a push, against 2 to 3% in batches of eight.
- On calm jumbo paths the p99 rises by 3 to 13 ms with 3 MB. At an MTU of 1,500 the fix of the split left six scenarios of 210 nodes, with crashes, withholders, longer routes or lanes, exactly as they were, on two seeds.
- Members with a twentieth of the voice can claim to lag, and so take away the spare shreds. In 16 calm lanes the smaller margin raised the p99 from 170 and 181 to 176 and 189.

## What failed, and wrong guesses

- **I expected rebuilt shreds to be most of the datagrams.** They are a tenth.
- **The first trial of four sets was worse than none,** with 956 datagrams. That led to the first cause.
- **Three sets in a batch** make one datagram on every hop, with no waiting: 700 datagrams, and a p50 of 68. Sixteen sets share a tree, so every sixth batch has one set.
- **Eight sets of a 2 MB block** need a hold of 200 ms. They took 605 datagrams against 642, and a p50 of 89 against 69.
- **A leader's second copy soon after the first, and heads that wait too,** gained under 2%.
- **Holding sets under a grant** took one overload from 41% to 50% and another from 35% to 46%, and changed four others by under 3 points. Holding has made blocks late on links that are short of bytes, and that was not run again. It is not merged.
- **No extra shreds amid queues under relay maps too** made nobody sooner, and broke `a_first_wave_that_is_held_up_at_every_hop_draws_no_lap`. Probably those shreds make up for the relays that shed their duty.
- **A margin of one standard deviation** for short sets saves 18% of the datagrams of lanes, and raises their p99 by as much.

## What is left

1. **A lap has 1.3 shreds in a datagram,** so on jumbo paths each costs five times a first wave's. With 6 MB among 500 real validators, laps were 4,988 datagrams a second beside a first wave of 3,631, and the run collapsed. Their trees are fixed, and give a head a shred here and there.
   A leader could choose the indices that share a head. By arithmetic that would fill datagrams among 200, and at best halve them among 2,000. It was not built.
2. **Small blocks cannot share datagrams at 1,500,** since every shred has 1,024 bytes. A block of 5 kB takes 14.5 datagrams of first wave and 3 others. Shorter shreds need a new wire format.
3. **Control frames were not made to wait for a ride.** Receipts and others already join whatever goes to their peer in the same turn. Statuses are 2% of the real datagrams, and a probe that waited would spoil its round trip.
4. **Until both ends' surveys are over, each busy path runs its own trial.** A load that begins 3 s after its processes pays 230 datagrams and 0.8 MB for each node and block.

## Tests

`runs::held_sets_leave_in_batches_that_fill_jumbo_datagrams` shows the split batches: without the fix they are of 8, 2, 6, 2, 6, 3 and 5 sets. The three tests after it show the relay's wait, late waves and the extra shreds.
`lag::a_leader_under_stripes_sends_a_small_block_fewer_spare_shreds_while_members_queue` shows the rule for lanes. Each was seen to fail without its change.
