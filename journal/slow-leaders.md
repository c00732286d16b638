# A leader on a slow machine

## The problem

Once slow nodes are spared their duty, most of the late pairs belong to blocks whose *leader* is slow. Counting what such a leader's machine sends showed that the block is the smallest part.

| around one slot | 200 members, 500 kB | 2,000 members |
| --- | --- | --- |
| the first wave, with second copies | about 1,300 datagrams | the same |
| probes, and nearly as many answers | about 8,000 | about 30,000 |
| copies of the relay map | 600 | 6,000 |
| three other validators of its machine, which are its nearest heads | about three times the first wave | less, among more heads |

These figures are arithmetic from the constants, and agree roughly with the simulator's counts. Probes were so many for two reasons. Everyone was probed all the time for 2.3 s, although only the last answer before the map counts.
And a probe was repeated every 40 ms until its answer came, so a member 200 ms away was sent five for each exchange.

A machine's queue is first in, first out, and is shared with other programs. So the block cannot be put ahead in it. It can only find it empty.

## The changes

All hold only among over 64 members, and change no message.

| change | rule |
| --- | --- |
| **Calls** | Members are probed in turn, 500 a second, and a probe is repeated only when its answer is overdue. Then each gets one *last call*, timed so that three missed probes show just before the map is made. During the slot only the echo's panels are probed. |
| **Landmarks** | Each node takes them in its own order, at a pace that falls with the number of members and with its age. A position is the least round trip of 150 to 300 s. |
| **Zones** | The leader's own grant and its own fear of bursts no longer count against zones. Only most members' links do. |
| **Neighbours** | Members with the IP address of a busy leader have no duty, while all these are at most an eighth of the members. |
| **Two ahead** | A leader has no duty from two slots before its own. It was one. |
| **Map** | Among over 256 members, or from a leader that stands out by its lag, the map goes once to all and again to the heads. |
| **Standing out** | Such a leader calls every member as seldom as the smallest, and leads at its grant without the dip. |

**Failures are found about as soon as before.** A member that has been down for its old gap between probes, a round trip and 100 ms has no duty, as then. A leader that stands out takes up to 460 ms longer for the greatest stakes.
During a slot, a member outside the panels that dies is no longer noticed, so a lap may go through it.

## What they gain

These are 200 simulated validators on 50 uneven machines (`scenarios/uneven-machines.toml`), with the levers of the lag signal in every run. The build is `0e0e5b8e`, with a switch for each change.
The seeds were not used for tuning. The figures are the percent of the pairs within 1 s of the last byte.

| 500 kB | seed 72 | 73 | 74 | mean |
| --- | --- | --- | --- | --- |
| none | 86.2 | 72.6 | 73.7 | 77.5 |
| calls alone | 100.0 | 78.5 | 81.8 | 86.7 |
| standing out alone | 98.4 | 84.6 | 77.4 | 86.8 |
| neighbours alone | 89.9 | 82.5 | 73.7 | 82.0 |
| map alone | 89.9 | 76.2 | 72.9 | 79.6 |
| zones alone | 91.6 | 72.6 | 73.5 | 79.2 |
| two ahead alone | 86.2 | 77.4 | 73.6 | 79.0 |
| landmarks alone | 86.2 | 63.2 | 73.4 | 74.2 |
| **all** | **100.0** | **99.6** | **94.0** | **97.9** |

One late block is four points, so the last four single changes are within the noise. What landmarks gain shows in the number of zones, below. Seed 71 was left out of this table because it passes either way.

| seeds 71 to 74 | none | all |
| --- | --- | --- |
| 500 kB | 99.4; 86.2; 72.6; 73.7 | **98.4**; 100.0; 99.6; 94.0 |
| slow leaders' blocks at healthy nodes | 100; 25; 56; 20 | 100; 100; 100; 86 |
| blocks refused | 2 | 0 |
| 650 kB | 90.7; 79.8; 64.1; 69.3 | 96.4; 92.0; 89.7; 85.0 |
| slow leaders' blocks at healthy nodes | 50; 25; 51; 20 | 100; 75; 85; 67 |
| blocks refused | 2 | 1 |

**The aims of 99.9 and 99% are missed,** with means of 98.0 and 90.8. Seed 71 is worse at 500 kB: its slow receivers had 85% of the healthy leaders' blocks in time, against 94.

**Among 2,000 simulated nodes,** with 300 kB, one seed, and 3 s from the start to the first slot, the maps had 62 or 63 zones, and now have 4 to 11. Four is right.
Leaders' probes and their answers fell from 68 datagrams a second for each node to 15. The others, mostly for landmarks, rose from 46 to 61 in so young a cluster. The p99 was 161 ms, and is 158.

**On 125 real machines,** with 500 validators and 2 MB at an MTU of 1,500, a node sent 223 probes and answers a second before, and 124 with `f92a78cf`. Every block had four zones, where the release had one in some.
Those two runs were on different machines, and that build has the other changes for speed too.

**Among 100 real processes** on one overloaded machine, the busiest node sent 550 to 670 probes a second, against 1,440 to 1,600. All promises held in all runs. Four alternating pairs had a p99 of 269, 239, 228 and 223 ms with `735720f5`, against 242, 228, 235 and 230.
The p50 was 13 to 23 ms higher in each. The simulator shows no such difference, and two builds in between had 73 and 94 ms where the old one had 83. I did not find the cause.

## Harm

These have 210 validators, and seeds 81 and 82. Nothing was refused.

| p99, ms | none | all |
| --- | --- | --- |
| `promise` | 192; 189 | 208; 190 |
| `whales-down` | 264; 187 | 236; 187 |
| `crash-at-peak` | 173; 263 | 172; 199 |
| `a-third-withholds` | 473; 347 | 421; 342 |
| all routes grow by 150 ms | 752; 703 | 729; 702 |

In the last, one run had 99.87% of the pairs within 1 s, against 100. With calls and landmarks alone, three earlier seeds of it had a p99 that was 2 to 7% higher, and 2 to 8% more bytes. Lanes use stripes, which none of this touches.

## What failed, and wrong guesses

- **The zones were not broken by the leader's queue,** as we had thought. They go by the members' positions. All members probed all 32 landmarks every 40 ms as they started, measured the queues that this made, and kept those figures for 16 s or more.
- **The last calls spoiled the measured loss.** Of exchanges that begin together, the lost ones end last, and the average remembers only the last thousand. Among 2,000 a set got 187 shreds for 165. Among 200 and 400 nothing showed. Timed calls are now left out of the loss.
- **One copy of the map harms a small cluster** if losses come in runs. Among 100 nodes with runs of 50, the median p99 of 40 seeds rose from 358 to 411 ms, and a test failed. So up to 256 members get three again. Runs of losses among more were not measured.
- **No second copies from a slow leader,** as in the prototype, took 93.6% to 92.5 on five seeds. The block then has more shreds, which every slow receiver must take.
- **Ignoring a slow leader's grant** helped on three seeds and harmed on two, and would let a slow link sign what it cannot send. Twice the grant was no better than the grant without its dip.
- **No direct copies to the next leader** from a slow one changed nothing.
- **Fewer probes at any lag,** and not only when it stands out, changed nothing on six seeds. A quarter of the early probes on top of that made a slow leader's block late on two of them. I do not know why.
- **A rank for the own block in the node's outbox** was not built. A peer's datagrams must leave in the order of their numbers, and on the real machines the queue is in the tunnel, beyond the node.

## What stands in the way

1. **Slow receivers.** At 500 kB every healthy leader's block is on time at every healthy node, but only 81 to 100% of them at the slow ones, and 64 to 77% at 650 kB. Those machines cannot take the stream even with no duty. Only fewer datagrams help.
2. **A leader that has not yet stood out.** The lag takes some periods to show, so the first slots after a machine slows, or after a cold start, still meet a full queue.
3. **Laps.** On the real machines 6 MB collapses with or without all this. Laps are then 4,988 datagrams a second against a first wave of 3,631, the safe gear with its one zone follows, and leaders are told 38 MB/s.
4. **Neighbours are known only by their address.** Validators that share a machine with an address each gain nothing from that rule. The simulator's machines now give their nodes one address, as the real runs' do.
5. **Where consensus opens the slots,** a leader cannot time its calls, and probes as before.
