# Several shards, each with a thread and a socket

[The seam](shards.md) between a shard and the core came first. This page has how several shards run, and what that gained when they were first built.
[Its last part](#without-reader-and-send-threads) has how they then replaced the reader and send threads. [The benchmarks](../docs/benchmarks.md#one-node-among-2000) have today's figures.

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
| How many shards? | One, or as many as there are cores, [by the processor time](#one-rule-for-the-width). | A number fixed at the start, by the limit on blocks, was built first (`35ffdcb4`). See below. |
| How does a peer learn that? | A stray makes the node send its sender a probe with a wrong `to`, which draws a probe by W3. | A new field would have changed the wire. |
| A source port for each class? | [No](#no-source-ports). | It was built, and firewalls stopped it. |
| A test hook? | It makes one for each shard. | One that must see every packet, as an adversary's does, has the packet thread read and send for all. |

**Why a node begins with one.** A cluster's limit on blocks says little of its load, and spare shards are dear. These are single runs of a debug build, on 4 cores of a busy machine.

| 16 lanes every 50 ms | CPU ms for a block: 1 shard; 4 | packets in a send | p99 of relaying, ms |
| --- | --- | --- | --- |
| 2 kB | 0.99; 1.45 | 1.1; 1.0 | 6.0; 4.4 |
| 250 kB | 3.26; 4.46 | 6.4; 2.1 | 12.8; 6.1 |

Stripes' runs join lanes, and classes cut them.

## What it gained at first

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

[Later trials](../docs/benchmarks.md#one-node-among-2000), alternating with `cc66ecaa`, held 600 three more times, and 320 once in two.
With 4 shards, the node of most stake costs a quarter less at 20 MB/s. But its p99 of relaying rose from 5 to 24 ms: one shard sends all of a batch, which eight send threads had shared.
The benchmark gives it those shards from the start. By the rule of that time, a running node would have taken them only from about 35 copies on, and this one relays 20.

| each change by itself | before | after |
| --- | --- | --- |
| 4 shards in place of the helper threads, at 250 MB/s on 4 busy cores | a third of the blocks lost | none lost, at the same 84 ms |
| Reading before sending while a socket is over 30% full, at 250 MB/s | 2,800 to 11,000 datagrams dropped, in three runs | 0 and 5,600, in two |
| An arena of glibc for each thread, at 600 MB/s on 8 cores | every block lost, with a quarter of the shards' time in the scheduler | 6 lost, all at the cold start |

The rise of the rate, and 32 MiB of room for the disk for each shard, came together and took those 6 to none.

## No trial of a minute held then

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

## Without reader and send threads

[Repair](answers-in-shards.md) and leading moved into the shards at the same time. Beside the shards, a node still had up to two reader threads and eight send threads, each with a rule that started it. They reordered datagrams ([2380](bugs/2380-a-sender-reorders-beyond-the-window.md)), and a node
that had widened never narrowed. The figures below are from the optimised development build, on quiet cores of a busy AMD EPYC, and are single runs unless several are given.

### One rule for the width

The old rule counted useful shreds and relayed packets, at assumed costs. So leading, catching up and floods never widened a node, which is why they needed threads of their own.
The new one reads the threads' processor clocks, and has no model of costs.

| choice | why |
| --- | --- |
| Processor time, and not the time that a turn takes | Where many nodes share a core, every turn is slow, and all of them would widen. |
| The packet thread and the shards together, and not the shard's part alone | The sum can be read in both states. It is higher with several shards, which is all the hysteresis that is needed. A node whose core alone is busy widens for little gain. |
| 20 ms of unbroken work, and not a mean | The node of most stake is idle between batches, and sends each in tens of ms. The old rule allowed 400 ms. |
| Straight to the cores' number, and not by doubling | Each change makes every peer send strays for a round trip. |
| Threads stay, and sleep | What a hook or a socket still holds for a thread then needs no hand-over. |

To narrow, the threads give their shards back while the core's orders wait. The core runs them itself until nothing is under way, and merges their sets and what they have relayed.
Waiting for all their queues to be empty at once would never end under stripes, so the old routers stay until they have sent what they had queued.

### Sending

Without send threads one shard sent a whole batch. Now a pile that takes over 0.5 ms goes to a backlog which idle shards work off, and so does nearly all that the core sends. That is the send threads' design without the threads.
The backlog has 16 lanes by peer and class, and one thread at a time sends from a lane, which keeps the numbers in order. Urgent shreds no longer overtake bulk ones there; the pacer has ranked them already.

    kestrel bench --only top --cores 8 --slots 20 --warm-up 2

| node of most stake, 20 MB/s | p99 of relaying, ms | CPU ms for 8 MB |
| --- | --- | --- |
| one shard and eight send threads | 5.0, 6.5 | 386, 379 |
| four shards that send alone (earlier, release build) | 20, 24, 25 | 318, 300, 314 |
| eight shards with the backlog | 5.8, 6.7, 7.1, 7.1, 6.1, and 14.5 in the first run | 424, 436, 473, 534 under `perf`, 466, 479 |
| the same with an arena for each thread | 5.8 | 423 |

So the tail is about that of the send threads, for a tenth to a quarter more processor time. In the profile, packing and the peers' lines take 17% of the shards' time: eight cores now write those lines, where one did.
The backlog itself takes under 5%. Arenas cost 45 MB there, and 14 MB at the median node, so a cluster with slow blocks still has one.

### Floods

A flood can carry any class, so it could be aimed at one shard. In a flood the kernel therefore stops steering, and all shards read the first socket, through the old filter.
Steering at random would avoid that socket's lock, but a shard that waits for a core would then lose its share. It was not built, since one socket also serves where steering is refused.

Three senders sent a transport forged or recorded shreds in GSO batches for 7 s, while it took blocks of 2 MB. These are the thousands of datagrams a second that it read.

| cores, and flood | two readers | shards, old filter | shards, heads first |
| --- | --- | --- | --- |
| 4; 3 million forged | 520 | 672 | **3,009,** none dropped |
| 4; 3 million recorded | 465 | 499 | **2,946,** 2% dropped |
| 2; 1.5 million forged | 757 | 660 | **1,505,** none dropped |

The packet thread alone read 986,000 a second without needing half a core, which was more than either filter. The filter dated from before the head had a tag, and hashed every shred first. It now hashes only what seems new.
Without GSO the kernel's cost for each datagram will lower all these figures; that was not measured.

### No source ports

Each class had left from a port of its own, so that a receiver's GRO could not join classes ([2381](bugs/2381-a-firewall-of-listed-ports.md)). Falling back by measurement would have needed a check for each peer and port.
So I first measured what the ports gain, in their best case: four nodes of 8 shards each, blocks of 8 MB, and veth devices whose GRO waits 100 µs.

| `sets_per_tree` | CPU ms for a block at a node: with ports; without | datagrams at the wrong shard without |
| --- | --- | --- |
| 16 | 167; 164 | 0.05% |
| 1 | 197; 194 | 0.15% |

A train ends with a shorter datagram or a pause, and either ends a batch. What is joined all the same is copied to the right shard's tray. No real network card was tried, and one flow now uses one of its queues.

### Strays

For a round trip after a node has widened, its peers put all sets in class 0. I took that for harmless, since a stray costs no more than a shred did before. To check, I had the benchmark's peers never learn the width.

| median node, 8 cores | peers know the width | all strays go through the core | the reader passes them on unopened |
| --- | --- | --- | --- |
| 80 MB/s: CPU ms for 8 MB; p99 of relaying, ms | 87, 94; 6.2, 8.5 | 141; 30 | 113; 6.5 |
| 200 MB/s | 97, 115; 17, 18 | **45 of 101 blocks lost** | 108; 21 |

So widening made a node slower just when it was short of time. A reader now looks at the first shred of each run, and at every shred of a sender that has strayed. In a flood it does not, since a recording would then take room in every tray.
After narrowing, peers would have gone on cutting their runs by class until they had another reason to probe. The node now asks 64 of them a second to.

### Checks

- The search runs a third of its seeds with shards, and half of those now swing between one and several every 30 or 500 ms. In 345 seeds no run with shards failed. The fuzzer's shards swing too.
- Of the 132 hostile tests, three failed with shards. One was a true gap: each shard had its part of a slot's quick searches for garblers, so the first batch got too few and later ones too many. They now share one count.
  One counted the copy that stepping makes, and one allowed no tick. CI now runs all of them, and the real nodes' tests, with shards.
- With `NET_SWING=50` one more fails, since a parked packet's second of waiting begins anew with each change. A real node changes twice in 10 s at most.
- `shard_swing_ms` swings real processes too, and CI runs `demo` with it.

### What is left

- [2380](bugs/2380-a-sender-reorders-beyond-the-window.md) still shows in one run of five, with a few dozen repeats.
- The fuzzer has replayed its corpus with swinging shards, and has not been run anew.
- The simulator still charges all shards to one thread, with the readers' and senders' old relief. So it understates what a node with many cores carries.
- A hook for an adversary has none for shards, so a cheating node has one shard, or is slow with several.
- Small blocks in lanes get shorter runs with shards, so a node near the limit pays two fifths more for up to 10 s after a burst.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

Either may happen amid a wave. The sets move with what they hold, and nothing is relayed twice. The setting `shards` fixes the number at 1, 2, 4, 8 or 16.

| what | how |
| --- | --- |
| Which shard has a set | Its [class](../docs/protocol.md#classes) modulo their number. A run, and all versions of a set, meet in one shard. |
| How datagrams get there | Each shard has a socket on the node's port, and the kernel steers by a datagram's second byte. Everything is sent from that port too. |
| A datagram at the wrong shard | GRO may have joined it to one of another class. The reader lays it in the right thread's *tray* (`trays.rs`). |
| A shred in the wrong datagram | Its sender does not know the number of shards yet. The reader finds the shard by the shred itself (`strays.rs`). One of each sender goes through the core, which makes that sender probe. All kinds count as `stray_shreds`. |
| A flood | The kernel stops steering, so no thread can be aimed at. All shards read one socket, drop the junk (`flood.rs`), and lay the rest in the trays. |
| Without steering | The shards read one socket all the time, which is slower. The log says if the system refuses steering, GSO or GRO. |
| Who sends | Each thread sends its own datagrams if that is quick. Otherwise they join one backlog (`net/outbox`), which idle shards work off. Each peer's datagrams of a class keep their order, and only votes and urgent messages overtake them. |
| The node's own blocks | The shards take turns to code the full sets, up to 64 ahead of the first wave. The core chains, signs and paces them. |
| What they share | The pacer, the budgets for relaying, and the datagrams' numbers. A shard leaves the core its runs for addresses that are not confirmed. |
| A full queue to the core | Packets are dropped and counted as `packet_queue_full`, and evidence last. No report of a set is ever dropped. |
| A test hook | It makes one for each shard. If it does not, the node keeps to one shard, or its packet thread reads and sends for all. |

A shard's view is a moment old, so the core checks each set again that a shard has let in. The simulator runs several shards in virtual time, with a delay, and can widen and narrow at random (`validators.shards`).

- **W1.** A node takes any frame in a datagram of any class. A process may change its width at any time. One that has widened draws a `Probe` from each member whose shreds show that it goes by the old width,
  at most one in 250 ms, by sending it a `Probe` with a wrong `to` (W3). One that has narrowed does so with each member in turn that it has told the old width.

In a flood, one of several shards drops repeats, and answers that may be recorded, while 2,048 packets wait for its core.
