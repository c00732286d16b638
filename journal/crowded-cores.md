# Small blocks on crowded cores

**`many-small` now holds with 120 processes on 32 cores, and a block of 2 kB costs half of what it did at `cc66ecaa`. The aim was a third.** This page follows [the beat](beat.md).

## The problem

With the beat and wire format 7 in, 120 processes still collapsed, and so did 120 validators with a core each on noisy machines. The benchmark of one node had hidden why. In a real cluster the packet thread is only half of the cost:

| share of the busy time, 16 processes | packet thread | API | write thread | read thread | the launcher |
| --- | --- | --- | --- | --- | --- |
| `f895d805` | 50% | 20% | 9% | 8% | 11% |

About a quarter was the reading back of each block, which woke four threads. And two things made a busy machine busier.

- **A client that falls a second behind reads from the disk,** which searches for folded frames. The launcher read one block at a time, so it fell behind as soon as the wake-ups of a read took 3 ms. The read thread then took a tenth of the machine.
- **Repair looked at every open place in every beat.** In a collapse those are over a thousand, and that took a fifth of the machine. The launcher also went through its whole script for each late block.

## The beat follows the wait for a processor

Most of a small block's cost is for each turn, and a beat of 10 ms costs three quarters as much as one of 5. That had been turned down for its delay. But a node that waits for a core has the delay anyway.
So a long beat now lasts for at least eight of its thread's mean waits, up to four times its usual length. Commits follow it. Fewer turns shorten the waits, so it settles where the machine just keeps up.

| other signals | why not |
| --- | --- |
| the length of a turn | A node that relays 80 MB/s on cores of its own would take the longest beat, and gain nothing by it. |
| how late a turn ends after any timer | The same, since a leader's timers come before a long turn has ended. This was the first version. Only a turn that outlasts a whole beat counts now. |
| the kernel's own count of waiting | It needs a file in `/proc` for each turn, and misses what a hypervisor takes. |

A socket that fills sends a stretched beat back to the usual one, and not to the short one, which costs the most.

## What each change gained

The first five were timed together, side by side with `f895d805` among 18 processes on six cores each: 135 against 164 CPU ms a MB. Their shares are from those profiles and the benchmark's.

| change | gain by itself |
| --- | --- |
| A fresh block of up to 256 KiB is read on the caller's thread | Reads had taken 4.7% of the busy time on the read thread, and take none there. Larger blocks than 32 kB no longer end a beat. |
| The API's Unix sockets listen only for reads | Linux woke the thread again whenever the client read. Its sleeps for a block fell from 1.4 to 1.1. |
| The launcher asks for all waiting blocks at once, each by its own call | Not timed apart. With at most 16 at once, it still fell behind among 120, so it is 64. |
| Pins are sought only among slots that are over | 1.2% of a node |
| Rounds of repair are five beats apart while no client waits | They had been 5% of a simulated cluster, and are no longer among the first 28 functions of a real one with 80 or 100 processes. |
| [The scrub keeps its pace](bugs/2620-the-scrub-read-faster-than-its-pace.md) | about 2% of a node |
| Shards keep the long beat, and read all before they send | 70 kB in two shards: 1.88 and 1.97 ms against 2.20 and 1.99. The shards' own part was 1.10 and 1.16 against 1.36 and 1.27, with 1.4 sleeps against 3.6. Relaying takes 1.3 ms longer. |
| Fewer and quicker rounds with many open places | Not timed, since the run no longer collapsed. |

These are single runs of 180 slots on 32 quiet cores of a Zen 3, at an MTU of 1,500. One packet's p99 is 131 to 134 ms. The second build has all but the last two changes.

| processes | `25f05fc1`: p99, CPU ms a MB, idle cores | then |
| --- | --- | --- |
| 80 | 183, 185, 15% | 160, 146, 34% |
| 100 | 230, 185, 11% | 177, 138, 23% |
| 120 | collapsed | 220, 136, 13% |

**The stretch was not timed apart** from the others. It shows as the cost that falls while the p99 rises.

## What failed

- **A larger cache in the allocator.** `malloc` and `free` are about 7% of a cluster, but `glibc.malloc.tcache_count=2000` gave 0.64 ms against 0.61.
- **Shards with sockets of 4 MB.** At 250 kB they fill by over a fifth in any stall, so the beat stays short and nothing is gained: 2.94 and 3.01 ms against 3.12 and 3.24, and then 3.86 against 3.77.
- **One sync for a commit** was weighed again. It would halve the trips to the disk, but only for blocks so small that their bytes can be written three times. A load of 20 MB/s would gain nothing.

## Where the rest goes

**One node, 2 kB.** Of 480 µs, the packet thread takes 320, the write thread 95, the API 45 and the scrub 14. These are the packet thread's parts, from a profile with frame pointers at `f895d805`:

| | share |
| --- | --- |
| the kernel: sending 10, sleeping 4, reading 2, waking the API 3 | 19% |
| the signature | 11% |
| hashing and rebuilding | 5% |
| the rest of receiving | 15% |
| the results of writes, and roots | 10% |
| statuses, of which half is a walk over 1,300 live places | 7% |
| other timers | 11% |
| the allocator | 5% |
| events, packing and the rest | 17% |

Two thirds of the write thread is the disk's trips. No user function has over 4% of the node. The scans that are left, in statuses, the judge and readiness, are about 5% of it. So no list of them reaches 300 µs at a beat of 5 ms.
**At 20 kB** the packet thread takes 60 µs more, and the write thread 15.

**At 250 kB** the node widens to two shards, which take 2,270 µs of 2,840. The packet thread takes 260 and the write thread 235. At 60 kB on one thread, a quarter of the node was the kernel's sending, since a run has only three packets.

**120 processes.** The packet threads take 44% of the machine, the APIs 15, the launcher 12, reads 9 and writes 7. So the harness's own reading is still a quarter. The p99 is over its aim because the beats are stretched.
Among 30 processes on eight busy cores, with the control law, a leader took 38 ms in the median to send its block, and storing took 16 in the mean. A starved leader's pacing waits for its beat, which may be why. That is the next thing to look at.

**One city.** The launcher handed each block over 1.5 ms after the time from which its wait is counted, since Tokio rounds timers up. It is now exact, so **that gain is the launcher's and not the node's.**
Of a median of 6 ms before that, the block took 3.5 ms from the call until it was in memory elsewhere, storing took 1.0, and telling the client 0.4. The slowest tenth are all blocks of 250 kB, whose leader sends for 5.7 ms.

## A thousand processes again

**With 500 kB, `thousand` collapsed in three runs of three at `72adb8e6`, and in one of three at `cc66ecaa`.** The latter's other two had a p99 of 736 and 493 ms, so it was already at the edge of 32 cores.
Side by side among 110 nodes, where both held, the new packet thread took 6% more, and the whole machine the same. Among 400 on 12 cores both collapsed, with the cores full from the first block on.

Among 200, a profile with call graphs gave the packet threads three quarters of the machine. Of that, the kernel's sending had 21%, taking shreds in 17, timers 10, sleeping 5, the launcher's emulated network 5 or more, and the allocator 7.
Over a quarter of the bytes go to the dead tenth, under both builds. No function has 4%, so 1 MB is out of reach of small changes.

What is new and grows with the cluster showed in a collapsed run of 1,000 on 12 cores. Its slots were four times as long, which overstates timers.

| share of the packet threads | | outcome |
| --- | --- | --- |
| The kernel chooses among a port's sockets, since each node had opened them for eight shards | 2.6% | The launcher gives one shard to a node that has a part of a core. That mends the harness, and not the node. |
| Each period of the law locks every member's line | 1.6% | It takes only the peers that were heard. |
| Each period looks every member up twice | 1.5% | It no longer does while nobody has a grant. |

The three were timed only together. They gave 57.6 CPU ms a MB against 58.3 among 120, and **nothing for a block of 2 kB** in the benchmark: 655 to 688 µs against 645 to 687, in four pairs.
A new profile of that block found no cheap gain either. The largest function that is neither the kernel's nor the signature's is the statuses' walk over live places, with 2.3% of the node.

**The two that are merged did not mend it.** At `b840fb57`, 11, 13 and 13% of the pairs came within 1 s. A cost at the edge is therefore only the likely cause: no healthy run of 1,000 was profiled.
`full-size` took 19 to 22 CPU ms a MB in those rounds, where `3eb423ad` had taken 13 to 14 on another day. That was not traced either.

I first meant to let short beats stretch. But the launcher already gives these nodes beats of 24 ms. I also suspected key agreement, which is 7% of the profile, but it is over before the first slot.

## Not measured

- **`thousand` with 1 MB** collapsed in one run of 25 slots at `f895d805`, and was not run again.
