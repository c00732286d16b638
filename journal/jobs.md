# Receiving on several threads: jobs and slabs

[Shards](shard-threads.md) have since replaced the jobs and the workers.

**The aim was missed.** A node was to take 200, 600 and 1,000 MB/s on 1, 4 and 8 cores, and the median node to spend 35 CPU ms on 8 MB. The last
quiet run before this page gave 80, 200 and 250 MB/s, and 59 ms. That build also had the new coder, the I/O threads and runs. It had an
earlier pool of workers, and lacked the changes under "After that run". The packet thread is still the limit on 8 cores.

## The budget

1 GB/s is 7,630 sets and 1.4 million packets a second. So the packet thread has 714 ns for a packet, 131 µs for a set, or 8 ms for 8 MB.
With a third left as slack, that is about 500 ns. A signature took 43 to 62 µs, and a rebuild 60 to 90 µs even in GF(2⁸). Those two alone were the whole budget.

## The options

| | what it takes off the packet thread | outcome |
| --- | --- | --- |
| Fork and join within one batch of datagrams | little, since 256 datagrams hold 1.4 sets on average | Not built. |
| **Pure jobs, heard of later** | signatures and rebuilding | Built. |
| Shards that own their sets and sockets | also copying, hashing whole shreds, and relaying | Not built, for want of time. Statuses, repair, the judge and evidence all read `Assembly`, and relaying charges the one pacer. |

A job acts like a short delay on the network. The first whole shred goes with the check of its signature, and is handled from the start when
that returns. A rebuild takes the set's shreds with it, and brings them back unchanged if it fails. Shreds that come meanwhile are parked. Dropping
them would be cheaper, but one forgery would then send a set to repair.

Whether work is handed out depends on the rate of sets, and not on how busy the thread seems. Among 1,000 processes on 32 cores every thread
seems busy, and more threads would not help. A rate is also the same in the simulator.

The first pool was rayon's. It brought five packages, which `.ci/weight` refuses, and it starts all its threads at once. Its workers took 18 to 21 ms for 8 MB
in a real node, a quarter of that in the kernel. The queue is now crossbeam's, and a thread starts only when the queue is long. The two were not timed against each other.

## What each change gains

`cargo bench -p kestrel-protocol --bench packet_thread` replays three blocks at 15% loss into one node of 40, without sockets or a disk. Each block has 13,000
packets in and 5,000 out. Each change was switched off by itself in a scratch copy, in three alternating rounds. The machine was a Zen 5 at a load of 80 to 100, and
one variant differs by up to a third between rounds. So compare within a column, and trust the allocations most.

| | ns for a packet on the packet thread | workers, ms for a block | allocations for a packet |
| --- | --- | --- | --- |
| none of the four changes | 1,530; 2,015; 1,588 | | 1.07 |
| **all of them** | **823; 786; 663** | 8.9; 8.0; 6.7 | 0.45 |
| without jobs | 1,475; 1,425; 1,138 | | 0.42 |
| without slabs, so with an allocation for each payload | 888; 872; 631 | 11.8; 11.0; 7.5 | 1.04 |
| bare shreds that come before their header are hashed and authenticated | 988; 952; 676 | 9.4; 8.5; 6.4 | 0.75 |
| without touching a batch's headers first | 795; 969; 784 | 5.8; 7.7; 6.2 | 0.45 |

- The first row is not the old code. That kept a set's payloads in one vector and copied them again to rebuild, so it allocated less than the row without slabs.
- I expected slabs to help the packet thread. They help whoever rebuilds. Either way the packet thread makes one copy, to cold memory.
- About one packet in seven waits, mostly for its header, since one shred in 22 is whole. Those payloads are copied twice, and so are those of whole shreds.
- I expected to look up a set once for a run. But a run is one index of many sets, so each of its packets has another set. A bare shred needs no peer and no tree, which leaves only the slot, and that is still looked up for each packet.
- Of the allocations that remain at a leaf, 0.18 for a packet are made while receiving: one for each whole shred and message, and about 20 for each set.
- A pool for the memory of whole shreds (commit `f3fed35c`) gave 700, 737 and 610 ns. In four further pairs, with many pushes, it won two and lost one. It was removed, and deserves a quiet machine.

## After that run

In the real node's profile at 250 MB/s, the packet thread spent 23% in the kernel, 14% copying, 5% zeroing, 5% hashing, 6% in the allocator and 3% comparing headers.
The zeroing suggested that slabs were not being reused, so the idle pool now grows with the slabs in use. `has_every_set` no longer visits each set, which it did
for every live slot in each status and each round of repair. Neither has been timed by itself.

## Memory

One shred takes a slab of 256 kB, so a leader could tie up 16 MB in each slot with 124 packets. A limit from the settings would be gigabytes with lanes, where the
largest block says little of the stream. So the limit is the bytes that were really rebuilt in the last half second, and at least 16 MiB. A set without a slab is only slower.

## What is left

1. The replay's 660 to 820 ns is already the whole budget, and the real packet thread spent 18 to 25 ms on 8 MB, with the kernel and four times the replay's duty. So 1 GB/s needs the shards, with relaying in them.
2. On 4 cores all were full at 200 MB/s: 107 ms for 8 MB, where one core alone needs 63. Sending was 32 ms of that, with runs of only 4 packets. Shards would not mend this. Longer runs and fewer wake-ups would.
3. Each job may cost a wake-up in each direction. Handing out a turn's jobs together was not tried.
4. The command gives glibc one arena, so all these threads share one lock. That was not measured.
5. While any relay is banned, and for 10 s after a set has failed, every bare shred is hashed on the packet thread. No rate was measured under that attack.
