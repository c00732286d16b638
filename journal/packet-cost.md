# The cost of a packet, and trials of a minute

**A block at a high rate costs about 60 ms on 4 cores, where `cc66ecaa` took 100. The aims of 200, 600 and 1,100 MB/s, of 35 and 180 ms, and of a p99 of 5 ms are all missed.**
[The benchmarks](../docs/benchmarks.md#one-node-among-2000) have the table, from a quiet Zen 3. The profiles here are from a Zen 5 whose other cores were compiling, where one binary's time varied by a third within minutes.
So trust counts first, shares second, and times least. Later profiles are of builds without LTO.

## Why trials of a minute failed

| symptom | cause | outcome |
| --- | --- | --- |
| 44 blocks complete and not read back | The benchmark punched holes in segments that were 2.2 GB old, read or not. Starving the read thread gave the same: 102 blocks, of which the first was refused as damaged. The first run cannot be traced any more. | It now waits for the reads, and times them. |
| reads that fell so far behind | A cache of 12 MB had lost a block's first sets by its end, so they came from the disk. Shards store sets out of order, so a read took about two. | The cache holds 200 ms of live sets. |
| lost blocks | Sockets of 4 MB overflowed in bursts. | With 32 MB, no trial of up to 600 MB/s lost one on a quiet host, at rates that the cores can carry. |
| a few shreds unrelayed, always in slot 1,428 | [Bug 2580](bugs/2580-rebuilt-before-the-map.md) | fixed |
| a stall of 300 ms after 7.7 s, in two trials on 8 cores | [Bug 2860](bugs/2860-a-stream-was-kept-for-a-former-ward.md), which also doubled the memory | fixed |
| everything late, the benchmark too | The machine's processors waited for their host for 45 to 149 s in a run. | Those runs say nothing of the node. |

## The roofline, and where the rest goes

The bare prototype ran on the same Zen 5, without storing. A send took it about 5.4 µs, and each packet in it 0.15. The node's column is the shares of one profile at 320 MB/s on 4 shards, times that run's 62 ms.
That run had no tail, so it relayed 2.2 copies where the prototype relays 2.7.

| ms for 8 MB | prototype, runs of 24 | runs of 8 | node, runs of 11.5 |
| --- | --- | --- | --- |
| reading and relaying, with tags | 9.9 | 19.4 | 21.4, of which the kernel has 16 |
| placing payloads, and other copies | 1.5 | 1.6 | 8.1 |
| signatures, rebuilding and hashing | 7.8 | 8.0 | 8.8 |
| the allocator | | | 3.1 |
| the shards' other work; the prototype's waking | 3.8 | 2.9 | 5.2 |
| the core | | | 6.1 |
| storing | | | 4.7 |
| reading back | | | 4.9 |
| in all | 23 | 32 | 62 |

The aims allow 40, 53 and 58 ms with the cores full, and a trial fails at 80 to 90% of them, since near and far leaders' blocks overlap. The last three rows alone take 16 ms.
With the prototype's shards and runs of 8, the node would take 48, and so would still miss 200 MB/s on one core.

- **Median stake, 35 ms.** The prototype takes 27, and 40 with buffered writes. The node wakes 250 times for a block. Of its first profile, the packet thread's kernel had 24%, coding, hashing and signatures 12%,
  taking packets in 13%, the allocator 4%, its other work 17%, storing 9% and reading back 15%.
- **Most stake, 180 ms.** The prototype itself takes 181, for runs of 8. The node's are 4.4, so it makes 31,000 sends, and the kernel has 62% of its time. Writing datagrams out has 10%.
  Three sends in five carry what a second copy or a rebuild has brought, by the loss rates. Longer runs at 20 MB/s [cost latency](runs.md).
- **A p99 of 5 ms.** At 600 MB/s the mean load is 5 of 8 cores, and a burst doubles it. Relaying is nearly half of a shard's work and rebuilding under a fifth, so putting rebuilds off
  would leave the burst above what the shards can do. **That was reasoned, and not built.** The prototype's p99 is 2 to 3 ms, without such bursts.

## Each change

The first six were timed only together: at 600 MB/s on 8 quiet cores, a block went from 87, 85 and 86 ms to 77, 72 and 75, and the p99 of relaying from 55, 40 and 42 ms to 30, 28 and 30.
The benchmark gained the peers' statuses in the same step. The node of most stake gained 4 to 8%, and the median node at 20 MB/s nothing that shows. The figures below are shares of the profile, unless they say otherwise.

| change | before | after |
| --- | --- | --- |
| Reading new blocks from memory | the read thread 3.2 ms, and 38 wake-ups | under 0.5 ms, and 11 |
| Fetching sixteen rows before the first copy. Each datagram's lock had waited for the copy before it. | 8.0% with all other copies | 6.6% |
| A lock in each peer's line, and fetching a batch's lines together | 6.0% | 4.4% |
| Tags from words | 4.1% with the writing around them | 4.1%: **no gain shows** |
| One layout for all the peers of a run | 0.4% | under 0.1% |
| Looking only at slots with queued shreds | 0.8% | under 0.1% |
| One allocation for a tree, a larger pool of rows, and fewer lists | the shards' allocator 5.0%; signatures 3.5% | 3.5%; 2.8% |
| Searching each tree once when judging | 0.8% | not measured |

## A fast stream's leader

The largest lever was not in the node. At 600 MB/s a leader sent three sets at a time, since a stream without idle time was never held. These are counts from the benchmark's script, for one block.
*Needed* is the mean time from the slot's start to the last packet that the node needs.

| at 600 MB/s | reads | sends | packets out | needed, ms | |
| --- | --- | --- | --- | --- | --- |
| before | 2,172 | 4,045 | 19,978 | 54.8 | |
| whole groups of 16 | 1,407 | 2,291 | the same | 55.7 | kept |
| the second copy right behind the first | 2,024 | 3,517 | the same | 54.7 | kept for rows of 8 or more |
| a band's two rows at once | 2,146 | 4,024 | the same | 54.5 | left: they leave together anyway |
| all three | 1,132 | 1,876 | the same | 56.2 | |
| no extra shreds for the tail | 2,014 | 3,730 | 16,077 | 58.3 | **built, and taken out** |

With short slots every set is in the tail, so leaving it out saves a fifth of the packets for what seemed to be 4 ms. The simulator said otherwise. It ran `promise` with 220 nodes, 12 slots of 45 ms,
links of 10 Gbit/s and `loss_burst = 4`, on one seed, with the first two changes made by switches:

| | p50, ms | p99 | pairs that needed a later wave, of 2,167 | wire |
| --- | --- | --- | --- | --- |
| before | 95 | 256 | 753 | 1.94 |
| **groups and close copies** | 94 | 214 | 23 | 1.97 |
| and a tail of a tenth of a slot | 103 | 243 | 669 | 1.78 |
| and no tail | 112 | 260 | 819 | 1.61 |

So the tail stays, except on full links. Dropping it would have flattered this benchmark at the users' cost.

## What failed, and wrong guesses

- **Huge pages gained 0.6% and 1.4%,** side by side with glibc's `hugetlb=1`, and took 25 MB more. A prototype had 4 to 7%. This machine's host probably backs them with small pages.
- **Sharing a shard's sends with idle shards costs the node of most stake 29%:** 435 ms against 339, if a shard keeps up to 3 ms of sending. But the p99 is then 29 ms and not 9, so it was left as it is.
  About two fifths of the time for writing datagrams is spent at loads, probably from the other core's cache.
- I expected the waits for memory to go once they overlapped. The prefetch of rows then took 2% by itself, since a core can have only so many misses under way.
- Rarer signature checks would save under 3%, and SipHash in vectors about 1.5% by a count of instructions. Neither was built.

## The limits, with bugs 2580 and 2860 fixed

These are three rounds of a minute at `38e01a01`, on 32 quiet Zen 3 cores with sockets of 32 MB. The two fixes changed no cost. They only let trials run on.

| cores | held, MB/s | with 2580 alone, earlier | CPU ms for 8 MB | cores in use | how the next rate failed |
| --- | --- | --- | --- | --- | --- |
| 1 | 100, 100, 100 | | 56, 58, 55 | 0.7 | 125 overflowed the socket after 5, 11 and 22 s |
| 4 | 444, 444, 444 | 400; 444 was not tried | 58, 62, 56 | 3.3 | 500 left shreds unrelayed after 60, 2 and 54 s, at 3.6 cores |
| 8 | 727, 615, 727 | 600 in two of three; 700 failed after 8 s without either | 70, 68, 70 | 6.4 | 800 lost nothing twice, but its p99 to `Complete` was 134 and 123 ms. Once 66 blocks were late. |

By itself, the fix of 2860 took the memory at about 600 MB/s from 1,600 MB to 789, and no trial has failed near 8 s since. At 800 MB/s relaying keeps up, with a p99 of 38 ms, so the store or its disk is the likely limit. That was not traced.

In 16 lanes of 1 MB, four cores held 320 three times, and failed at 444 after 2, 15 and 35 s. Without GRO, eight cores missed nothing at 320, but the benchmark was late each time, so that does not count. They failed at 444.
Those two ran side by side, at `1f0bf3c1`.

## Where the rest goes on a quiet machine

Each column is the shares of one profile of 4 s on those Zen 3 cores, sorted by symbol, times that trial's CPU time for 8 MB. These short trials under the profiler took up to a fifth more than the long ones. The last row is the aim, or what the aimed rate allows with every core full.

| ms for 8 MB | 1 core, 100 MB/s | 4 cores, 444 | 4 in lanes, 400 | 8 cores, 727 | 8 without GRO, 400 | median, 20 | most stake, 20 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the kernel, for packets and waking | 18 | 18 | 17 | 21 | 61 | 16 | 224 |
| coding, hashing and signatures | 16 | 17 | 17 | 19 | 17 | 19 | 20 |
| taking packets in | 4 | 6 | 5 | 6 | 5 | 5 | 6 |
| packing and sealing | 3 | 5 | 4 | 7 | 7 | 3 | 51 |
| copies and the allocator | 5 | 7 | 7 | 9 | 7 | 6 | 23 |
| the core, and the shards' other work | 6 | 7 | 7 | 7 | 8 | 11 | 37 |
| storing | 4 | 4 | 5 | 4 | 4 | 6 | 4 |
| the API, with reading back | 5 | 5 | 6 | 4 | 4 | 1 | 1 |
| in all | 60 | 69 | 67 | 77 | 113 | 66 | 367 |
| allowed | 40 | 53 | 53 | 58 | 80 | 35 | 180 |

The first two rows alone take over three fifths of each allowance, and the node of most stake is over its aim in the kernel alone. No tuning that was in sight gains over 3%, so none was built.

**Catching up is not short of processors.** At 237 MB/s all four nodes together used 2.5 cores, and the busiest of their threads a fifth of one. That fits [the pace](answers-in-shards.md#where-the-rest-goes), or the disk that they share.

## What is next

1. One core fails at 125 MB/s, where a stream is not yet *fast* and sends carry 6 packets. A lower threshold would cost up to 10 ms, by estimate.
2. Eight shards take 57 ms for what four do in 46, at the rates that each can carry.
3. The sets that are kept for partners are still most of the memory. Dropping their parity would halve that, but a push would then have to code the set again.
4. Merge the fix of [bug 2861](bugs/2861-a-head-held-back-half-a-band.md), which is two thirds of the median node's p99 at 20 MB/s.
