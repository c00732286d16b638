# A network that is short of processor time

## The problem

At `b8c68b76`, `thousand` had 5 to 9% of its pairs within 1 s on the development machine. A build from the day before had passed there once, and three times on a second machine.
We took that for a regression, and suspected the turns, the quiet statuses and the extra threads. **All three guesses were wrong.** Run one after the other beside compilers, the new build had 21% and `9cf64151` had 15%.
The blocks that failed were not refused for capacity: their leaders were over 1.6 s late in beginning them. At most four processes of 400 started a send thread in a second.

The scenario had no slack, and once the cores were full, several things added load.

| cause | how we knew |
| --- | --- |
| Each process took a huge page for its scrub's first read, and another for writing as soon as it fell behind. | Clearing pages took 20 to 25% of all time in the first slots. A huge page costs 6 ms on that virtual machine, whose host takes free memory back. The second machine keeps its memory. |
| The scrub reread the same few blocks every 2 s. | That is up to three times the stream, from one shared disk, and the read thread took 4 to 6% of the time. |
| The disk threads yielded several times before they slept. | Up to 3,800 threads could run, of 900 processes. |
| Timers woke lightly loaded nodes between their turns. | A fair scheduler serves those first. They still made 50 to 79 turns a second where the period allows 41, while leaders and rich relays got 6% of a core. |
| A leader's last resort ignored queues. | Laps added up to 1,100 shreds a second for every node, to a first wave of 830. |
| Each repeated request for a block that was never sent scanned all members. | That took 3% of the time after the last slot, when the cores stayed full. |

## What each change gains

These are copies of `thousand` on 5 cores each, in the dev profile, with data in memory. The whole scenario has 31 processes for each core. Other work shared the machine, so the two figures of a row were run side by side.
**Each is one run,** and two copies of one build have differed by a factor of two in the median.

| change | processes for each core | pairs within 1 s | wire bytes |
| --- | --- | --- | --- |
| huge pages only after 16 MiB, a slower scrub, no yields, no scan, and less bookkeeping in the launcher; these were not measured apart | 47 | 35% to 74% | 3.02 to 2.81 |
| timers wait for the end of a nap | 47 | 98% to 100%; p99 1,052 to 663 ms | 2.43 to 2.18 |
| so does the launcher's hook; taken out again, see below | 47 | p99 663 to 546 ms | 2.18 to 2.06 |
| the last resort waits while round trips waver | 58 | 32% to 45%; no block was lost, against two | 3.19 to 2.62 |
| the same | 52 | 100% to 69% | 2.26 to 2.27 |

We take the last row for noise: beside it ran a copy that sent no laps at all, with 100%. At 58 that variant had 57% and 2.50.
Timers wait only for 200 ms after the thread has been woken 3 ms late, since a leader's pacing needs them on a machine that keeps up.

A position now uses each landmark's fastest answer of 30 s. On 250 machines one stall had split 4 zones into 7 to 10 for the rest of a run. A test shows that a queue moved the position; the machines were not run again.

## A thousand processes

These are release builds on an idle machine with 32 cores, with data in memory, on seeds 9184501 to 9184503. The first two rows alternated, with 25 slots each. The new build still had the hook wait too.

| build, cores, block | pairs within 1 s | p99, ms | CPU ms a MB |
| --- | --- | --- | --- |
| `b8c68b76`, 20, 250 kB | **6%**, 100%, 100% | **never**, 709, 662 | 121, 61, 62 |
| new, 20, 250 kB | 99.97%, 100%, 100% | 865, 384, 431 | 71, 57, 60 |
| new, 32, 500 kB, one run | 100% | 563 | 36 |
| new, 32, 750 kB, one run | **13%** | never | 43 |
| new, 32, 1 MB, one run | **3%** | never | 54 |

So the scenario has slack, but **1 MB is missed, and far beyond its processors the network still collapses.** The cost of a block has hardly fallen: the gain is in the load that is no longer added.

## What failed

- **Letting the hook wait** ("Keep waking a starved node's hook" removes it). In all three runs some leader was told about 1 MB/s, against 55 before. We suppose that the held packets looked like a queue.

The others were a few lines each, and were not committed.

- **A lower priority for the nodes than for the launcher.** Blocks were handed over on time, and 52% arrived, against 74%. Favouring leaders and rich nodes as well starved the others for 10 s.
- **A coarser grain for timers** saved 4% of the processor time, which is within the noise.
- **No last resort** had 69% at 58 processes a core. But a path that has grown longer would then [never get a lap](recovery.md).
- **Refusing a request for headers from memory,** if no block of the slot is held. A transport's client can hold blocks that the node does not know of, as a test showed.

## What is left

- The profile is flat: a third is the kernel, and no function has 4%. A turn costs about 150 µs even when it does little, since every cache is cold.
- Blind pushes to the dead tenth are 15% of the packets that the protocol makes.
- Once consensus has finalized blocks that were never sent, each node makes about 80 requests a second for them.
- A node takes a wait for its processor for a full link, so blocks of 1 MB are then refused as over capacity.
