# What a simulated node is charged

**The problem.** The simulator's rates were the design's floor: what bare system calls, coding and hashing cost. At 20 MB/s that did not
matter, since no node was near its limit. At 80 and 200 MB/s it decides the result. For an 8 MB block the old rates charged the median node
32 ms, where a real one spends 73.

## The measurements

The first two rows are from `kestrel bench --no-rate --slots 8` at `1e09b006`, under `perf record -e cpu-clock`, with the samples counted by
thread. That was one run, on an EPYC virtual machine at a load of about 50. The third row is an earlier measurement at `8f3efd57`, whose figures
for the first two were 77, and 185 + 610. Times are CPU ms for each 8 MB block, of the packet thread + the send threads.

| node | packets in | packets out | measured | old rates | new rates |
| --- | --- | --- | --- | --- | --- |
| median stake, 20 MB/s | 10,100 | 3,458 | 66 + 7 = 73 | 32 | 64 |
| most stake, 20 MB/s, while it serves repair | 12,957 | 146,871 | 173 + 617 = 790 | 280 | 146 + 617 = 763 |
| median stake, 80 MB/s | 10,100 | 7,600 | 55 + 29 = 84 | 39 | 84 |

| rate, in µs | old | new | from |
| --- | --- | --- | --- |
| receiving a packet | 1.5 | 3.6 | the packet thread's time, less the other items |
| choosing and sealing a packet | | 0.6 | the same: the two kinds of node give two equations |
| sending | 1.7 a packet | 3.4 a batch, and 0.8 a packet | the send threads' 4.2 for single packets, and 1.0 each in batches of 16 |
| coding a shred | 0.45 | 0.8 | `leader_ms`, 13.1 |
| laying out trees, for a validator | 0.1 | 0.2 | `tree_ms`, 0.3 to 0.7 |
| rebuilding, for a shred; a signature | 0.55; 40 | the same | the benchmark's floor: 0.59 to 0.64; 41 to 62 |

The disk's rates stay: 2 ms a sync and 4 ms for 8 MB. The real write thread took 5 to 8 ms of CPU for a block, and on a quiet machine the p99 from the last
packet to `Complete` is 5 to 8 ms. So the model has no tail, and is a few milliseconds too kind there.

## Two changes of shape

**Batches.** A real node joins the packets of one length that it has for one peer in a turn, and the kernel's cost is mostly for the batch. A flat
rate could not reward a design that sends several shreds to one leaf at once. The packet thread sends up to 100 batches itself, and otherwise hands all
of them over, as the real one does. The real node decides that for urgent and bulk packets separately, and the model for both together.

**Cores.** Four cores gave four send threads and the packet thread, which is five cores' work. The send threads now get the other three. No number of
cores makes receiving faster, since the real node has one packet thread.

## What is still left out

Timers cost nothing, and a message costs what a shred does. So a scan over every live block is free in virtual time, though it would hold up a real
node. It shows only in the simulator's own profile, which is how [two such scans](fast-simulator.md) were found. The model is 12% too kind to a lightly
loaded node, which pays for sleeping and waking.

## Why those rates were never in force

The model above is written and runs, as the commit `483a4530`, and `ff52d89e` has the simulated disk share its syncs. Under it `sixteen-lanes` passed at full size, with a p99 of 187 ms. But five of the
simulator's tests failed, in a run that left out the random searches. Two of them were failing under the old rates too. The others are:

- `an_overloaded_node_is_on_time_for_the_first_block_after_its_fault`. Its `cpu_share = 0.0075` left a node half of what it needs, and now leaves under a
  quarter. The nodes were still on time afterwards, but at least one of the two never said that it was overloaded. That is the node's fault (bug 430), so the test stays.
- `a_whole_block_takes_longer_on_one_core_or_under_a_limit_on_packets` expects more cores to help among 20 nodes. A real node sends so few batches from
  its packet thread, and so does the new model: the median wait is 43 ms on one core and on four. Among 120 nodes it is 49 and 40. Here the test is wrong.
- `a_node_that_its_leader_cannot_reach_is_on_time_on_every_seed` searches for a seed that shows bug 171. Its failure was not examined.

The node then changed so much that [a second fit](#the-second-fit-which-is-in-force) was needed.

## The disk

The model of the disk erred the other way. It shared a sync only with the write just before, so sets that came in between made each block pay 2 ms, and a node completed
about 500 blocks a second. The real log shares each commit among all that wait. `all-propose`, with 1,500 blocks a second, was therefore late for a reason that no real node has.

The disk's change is now in force by itself. The three tests above pass with it, so their failures came from the processor's rates. One run of the whole `all-propose` (seed 602)
had every block on time, with a p99 of 174 ms and 1.67 wire bytes. Its worst lane had 255 ms, and its worst region 233. The same code was not run with the old disk.

## The second fit, which is in force

Runs, the new coder, jobs and reader threads had all come in. The source is [the benchmark's profile](benchmark.md#what-is-left) of `ef617044` on a quiet Zen 3 machine.
Times are CPU ms for 8 MB, of the packet thread + the send threads. The model's column is arithmetic from the benchmark's counts of packets and batches, and no simulation.

| node | packets in | packets out | measured | the model |
| --- | --- | --- | --- | --- |
| median stake, 20 MB/s | 9,595 | 3,157 | 47 + 3, and about 5 more without GRO | 56 in all |
| most stake, 20 MB/s | 12,173 | 138,680 | about 85 + 270 | 83 + 272 |
| median stake, 250 MB/s | about 9,600 | 19,800 | 24 + 38, and 12 for reading | 21 + 35, and 12 |
| a leader | | 34,000 | 102 + 73 | about 40 + 83 |

| rate, in µs | old | new |
| --- | --- | --- |
| a turn of 1 ms | 0 | 30, from 45 for a real turn of 1.5 ms |
| receiving a packet | 1.5 | 1.2 to read it, and 1.6 to handle it |
| queueing a packet | 0 | 0.2 |
| sending | 1.7 a packet | 4 a batch, and 0.75 a packet |
| rebuilding, for a shred | 0.55 | 0.44 |

On a machine at a load of 300 to 600, `b8c68b76` took 66 + 3, 121 + 435 and 155 + 122 for the first, second and last rows. So a busy host costs 40 to 60% more than the model says.

**The model is too kind to leaders and to small blocks.** Planning a map is nearly free in it. So are the store, the API and the timers' work for each block: 16 lanes of 4 kB took a real node 0.38 of a core
on that busy machine, where the model charges about 0.07.

**I first left the reader thread out,** since the model's limit was then 235 MB/s, which is what real nodes sustain. But 8 MB on a LAN took 67 ms, and failed
`a_block_crosses_fast_links_sooner_than_a_gigabit_would_carry_it`. The model now follows the real node's rule for a heavy load, and that test passes. Its limit is about 380 MB/s, which is the real
packet thread's, but more than a real node has held. Threads compete for cores only if there is just one.

**At 20 and 80 MB/s the costs change little.** These are alternating release builds on 32 idle cores, with measured stakes and round trips, from seed 8180911 on. Every block was on time.

| | p99, old rates | new | seconds to simulate, old | new |
| --- | --- | --- | --- | --- |
| `promise` | 175, 182, 154 | 177, 178, 153 | 54, 49, 45 | 50, 51, 46 |
| `sixteen-lanes` | 169 | 164, 177 | 103 | 87, 86 |

**Jitter is still drawn for each packet.** That is what `jitter_ms` means, for real processes too, and many tests rely on it to reorder packets. It pulls runs apart, so it errs on the costly side.
A network that keeps packets in order is `jitter_ms = 0`. With that, the simulator's runs among [250 machines](many-machines.md) were 1.66 long, and the real ones 1.70.

### Tests that changed

`hostile_followers_do_not_make_the_validators_wait_longer` compared the medians of 72 pairs on one seed, and failed with 77 ms against 69. On seeds 0 to 9 that ratio is 0.93 to 1.57,
and under the old rates it was 0.85 to 1.73, so the test was wrong. The means differ by 4%, and by 3% before. It now compares the means over 20 seeds, with the same scenario and limit.

Two tests of open bugs stopped showing them, and neither bug was fixed. `no_node_says_that_it_is_overloaded_by_blocks_within_the_capacity` (401) now tries 41 seeds and not 6, and shows it again.
`no_block_is_refused_once_the_links_have_mended` (380) met no refusal on 82 seeds. It keeps its 40 and has lost its mark, so it will fail if a later change brings the refusal back.

## The third fit, which is not merged

The real node has since lost its reader and send threads, and gained shards and the beat. The model's rates for packets still fit. What it lacks is a cost for each block. These are µs of the packet thread and the shards,
for a block in 16 lanes among 2,000. The real ones are the medians of three runs of `72adb8e6` on a Zen 3, and the model's are arithmetic from those runs' counts of packets.

| block | real | the model | with 200 µs for each block |
| --- | --- | --- | --- |
| 2 kB | 323 | 117 | 317 |
| 20 kB | 395 | 175 | 375 |
| 250 kB | 2,344 | 1,970 | 2,170 |

`unmerged/simulated-shards.patch` adds that cost. It also replaces the reader and the send threads by shards, which a node takes by the real rule and which divide the work on shreds evenly.

**It hardly moves a wait.** These are p50 and p99 in ms. Real processes ran twice on 8 cores of a busy Zen 5, or three times on 32 quiet ones where a cell has a range.

| scenario | real | simulated | with the patch |
| --- | --- | --- | --- |
| `demo` | 62, 151; 59, 147 | 57, 144 | 60, 145 |
| `promise` among 12 | 98, 165; **250, 598** | 91, 161 | 91, 160 |
| `one-city` | **4 to 5**, 11 to 12 | 7, 10 | 7, 10 |
| `thousand` among 40 | **52**, 170; **54**, 173 | 32, 151 | 32, 156 |
| `many-small`, simulated for half its slots | **79 to 82, 206 to 214** | 36, 158 | 37, 161 |

So under either model the p99 is within a fifth while a node has most of a core, but for one run of `promise`, whose 8 MB blocks stalled for a reason that was not traced. The median of `one-city` is off because
a simulated sync takes 2 ms, and its real data is in memory. The last two rows have four or five nodes on a core, for which the launcher sets beats of 12 and 7 ms. **I had expected the missing costs to explain them.** They do not: the simulator never
makes a node wait for a core. The costs matter for where a simulated node's limit lies.

Of the 37 tests in `starved`, `promises` and `overloaded_lanes`, three changed, and one was stopped before its end. Two marked tests no longer showed their bugs, which the patch does not fix. Among 300 random scenarios one overload began to fail, and another ceased to.
The fixes of overload were being judged by those same tests, so the patch was left out.
