# Several shards, each with a thread and a socket

**In trials of seconds, one node now carries about 320 MB/s on 4 cores and 600 on 8, where `cc66ecaa` carries 200 and 250. No trial of a minute has held. The aims of 200, 600 and 1,100 on 1, 4 and 8 cores are missed.**
[The seam](shards.md) between a shard and the core came first. This page has how several shards run, what that gains, and what is left.

## The design

| question | answer | what lost, and why |
| --- | --- | --- |
| What does a shard use of the link? | A trait, `Port`. Inline that is the link's own `Outputs`, and on a thread a `ShardPort` with a copy of the link's view. | A struct for both would have the inline shard copy `Env` and merge 130 counters in each turn, and the simulator gives it a turn for each datagram. |
| Does the core's thread keep some sets? | No. With several shards, its inline one only opens messages. | The core takes 4 ms for a block, which is over half a thread at 1,100 MB/s. An eighth of the shreds would add a whole one. |
| Who keeps an address's allowance (T4)? | The core. A shard leaves it the runs for unconfirmed peers, and one run in 10 ms for a path whose confirmation or size is due. | Shared allowances would put a lock and the probes in every shard. |
| Budgets? | Rates are shared, behind locks that are taken once for a run. Bounds on memory are each shard's. | A batch of 16 sets is all in one shard, so a sixteenth of the parked places would not hold one. |
| Two versions in different shards? | Both stay, and make their proof when the core hears the second. | Dropping one gains nothing. Each number still has one version unasked, since all its versions meet in one shard. |
| A view that is out of date? | The core checks each `Seen` again, and answers a wrong one with `Refuse`. | |
| Blocks that overtake each other? | A held block raises `fresh_from` only when it leaves memory. | With slots of 13 ms most blocks are overtaken, and their first shreds would all go through the core. |
| A full queue? | Packets for the core have rooms by kind, evidence the largest. Reports are never dropped: with 32 MiB unheard, a shard stops reading. | |
| How many shards? | One, until the shreds that were of use add up to half a core for some time. Then twice what the cluster's largest blocks need. | A number fixed at the start, by the limit on blocks, was built first (`35ffdcb4`). See below. |
| How does a peer learn that? | A stray makes the node send its sender a probe with a wrong `to`, which draws a probe by W3. | A new field would have changed the wire. |
| A source port for each class? | Only toward a receiver that has several shards. | Toward the others it only adds a way to be stopped by a firewall. |
| A test hook, or no steering? | The packet thread reads for all, and hands datagrams over. With a hook it also sends for all. | Hooks for each shard are not built, so `kestrel cluster` is no faster. |

**Why a node begins with one.** A cluster's limit on blocks says little of its load, and spare shards are dear. These are single runs of a debug build, on 4 cores of a busy machine.

| 16 lanes every 50 ms | CPU ms for a block: 1 shard; 4 | packets in a send | p99 of relaying, ms |
| --- | --- | --- | --- |
| 2 kB | 0.99; 1.45 | 1.1; 1.0 | 6.0; 4.4 |
| 250 kB | 3.26; 4.46 | 6.4; 2.1 | 12.8; 6.1 |

Stripes' runs join lanes, and classes cut them. A node never narrows again, so one burst of load leaves it that cost until it restarts.

## What it gains

These are single trials of 9 s at `ee823634`, in the first 2 of which the rate rises. The machine had 32 quiet cores of an AMD EPYC with AVX2 only, and socket buffers of 4 MB. The median node among 2,000
relays 2.8 copies, stores every block, and serves each by gRPC. *Whole* blocks are handed to their leaders at once, which gives runs of 10 and not of 5.6.

| cores | MB/s | outcome | CPU ms for 8 MB: all; shards; core | p50 and p99 of relaying, ms |
| --- | --- | --- | --- | --- |
| 1 | 100 | one block lost | 49; inline | 2.5, 29 |
| 4 | 320 | **held** | 70; 55; 4.5 | 3.4, 61 |
| 4 | 320 in 16 lanes of 1 MB | **held** | 66; 46; 4.8 | 4.9, 24 |
| 4 | 400, whole | all blocks, but 10,892 packets not relayed | 71; 53; 4.2 | 12, 110 |
| 8 | 500 | **held** | 83; 64; 4.4 | 3.1, 38 |
| 8 | 600; the same, whole | **held; held** | 79; 63; 4.0 and 74; 57; 4.1 | 3.7, 47 and 3.6, 43 |
| 8 | 600 in 16 lanes of 1 MB | **held** | 75; 53; 4.8 | 3.3, 18 |
| 8 | 600, whole, under `perf` | 44 blocks were complete and not read back; the cause was not traced | 81; 65; 4.6 | 5.0, 59 |
| 8 | 320, whole, without GRO | all blocks, but 1,584 packets not relayed, and the benchmark was late | 108; 90; 5.4 | 4.9, 52 |
| 8 | 800, whole | the shards kept up but for 44 packets, and the disk did not | 69; 57; 3.7 | 4.7, 56 |
| 12 | 1,100, whole, to memory | failed: the write thread takes 9.8 ms for a block | 95; 74; 3.9 | 31, 300 |

[Later trials](../docs/benchmarks.md#several-shards), alternating with `cc66ecaa`, held 600 three more times, and 320 once in two.
With 4 shards, the node of most stake costs a quarter less at 20 MB/s. But its p99 of relaying rose from 5 to 24 ms: one shard sends all of a batch, which eight send threads had shared.
The benchmark gives it those shards from the start. By `demand.rs`, a running node would take them only from about 35 copies on, and this one relays 20.

| each change by itself | before | after |
| --- | --- | --- |
| 4 shards in place of the helper threads, at 250 MB/s on 4 busy cores | a third of the blocks lost | none lost, at the same 84 ms |
| Reading before sending while a socket is over 30% full, at 250 MB/s | 2,800 to 11,000 datagrams dropped, in three runs | 0 and 5,600, in two |
| An arena of glibc for each thread, at 600 MB/s on 8 cores | every block lost, with a quarter of the shards' time in the scheduler | 6 lost, all at the cold start |

The rise of the rate, and 32 MiB of room for the disk for each shard, came together and took those 6 to none.

## No trial of a minute has held

Each ran once, at `cced5d6b`. The machine's processors waited for their host for 8 to 37 s in a run, where it had been under 1 s. The trial of 320 MB/s had a quiet host, so contention does not explain all.

| cores | MB/s | outcome |
| --- | --- | --- |
| 4 | 250 | 3 blocks lost, the first at 16.2 s |
| 4 | 320 | 1 block lost, at 2.5 s |
| 8 | 500 | 2 blocks lost, the first at 11.8 s |
| 8 | 600 | 5 blocks lost, the first at 2.1 s |
| 8 | 600 in 16 lanes | sets went unstored at 6.5 s |
| 4; 8 | 400 in 16 lanes; 700, whole | both failed |

In the first four, sockets of 4 MB overflowed, and the benchmark's peers repair nothing. Next, run these on a quiet host, and with larger buffers.

## Where the rest goes

At 600 MB/s a shard's 57 to 65 ms for a block are a third kernel, which on loopback includes the delivery of 19,000 packets. Decoding is 13%, hashing 10%, copying 9%, signatures about 5%, and MACs 4%. No other function has over 2.1%.
The bare prototype took 34 ms for one copy on a processor with GFNI and AVX-512. So the aims need about half the cost for each packet, and a flat profile will not give that by one change.

- **The mean is not the limit.** Sixteen leaders at different distances take turns, so for 100 ms in each 500 the node gets twice the rate. A trial fails at about 85% of its cores.
- **The p99 of relaying is 18 to 60 ms, against an aim of 5.** A trace of the threads showed them busy for up to 137 ms on end in those bursts.
- **From about 800 MB/s on, the one write thread is the limit.**
- **One core is no faster than before,** since it runs the one inline shard.

## Wrong guesses

- "Another allocator gains nothing" was measured with one busy thread. With four, one arena cost about a tenth, and I put it off. With eight it was a convoy, and the node carried less than with four.
- I took the first drops for stalls of single threads, and they were the bursts above.
- The BPF program runs only if the first socket that the kernel finds has `SO_REUSEPORT`, and over IPv6 that is the oldest. So it now keeps the option. A second node is still refused the port, since it binds without.

## How it was checked

- `forks-and-restarts`, `consensus-slots`, `followers-hostile`, and smaller forms of `promise` and `siege`, ran with 4 shards, a delay of 2 ms and 2% strays. All promises held, and the p50 rose by 4 to 7 ms.
  `hostile-lanes`, cut to 40 nodes, was late with one shard and with four. 60 seeds of the search found nothing; a third of them run again with shards.
- With `NET_SHARDS=0`, 118 of the broadcast's 121 hostile tests passed. Two showed that each shard had all the quick searches for garblers, which are now divided; they were not run again. The third counts allocations, and stepping copies each datagram.
- All 174 tests of real nodes passed with `NODE_SHARDS=4`.
- Widening amid a wave is tested in virtual time. On real processes it was only seen in the benchmark, since no test may depend on a machine's speed.

## The steps that are left

1. **Repair in the shards.** [That is done.](answers-in-shards.md)
2. **Lead through the shards.** `Work::Code` is the last job, and `Adopt` can carry the coded set. Any thread may number any class, so the core can hand its trains over.
3. **Delete the jobs, workers, readers and send threads.** A node with one shard still needs them for the two above and against floods. Catching up, leading and floods must first be reasons to widen, and then a node must be able to narrow again.
4. **Hooks for each shard,** without which `small-committee.toml` cannot gain.
5. **Huge pages, and no cold copy.** The prototype gained 4% and 6%.
