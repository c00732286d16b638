# A busy node works on a beat

**A block of 2 kB costs 0.61 to 0.65 of what it did, and the aim was a third.** This page has the rule, what each step gained alone, and where the rest goes. [A later page](crowded-cores.md) takes it to a half.

## The problem

In 16 lanes every 50 ms, a block of 2 kB cost the median node of 2,000 about 0.95 ms, of which its signature and coding were an eighth. The node's threads slept 16 times for each block.
The packet thread napped for 1.5 ms between packets, but any timer or mail ended a nap, and the store's answers are mail. On a LAN the same 1.5 ms were most of the wait.

## How it was measured

`kestrel bench` now prints each thread's sleeps and the store's syncs, and `--warm-up` leaves out a new node's key agreement. Its played validators had answered probes at once, which would have shown the beat a cluster in one room. They now take their true round trips.

Most figures here are from a virtual machine with 32 cores of a Zen 5, at a load of 30 to 60. The same binary cost 0.62 to 1.06 ms within minutes, so alternating runs showed nothing: the first said that the beat gained 6%, and then that it lost.
**Two runs side by side, on cores of their own, agreed within 1%.** So every comparison below is of such pairs, with the cores swapped between them.

## The rule

`link/src/beat.rs` has it, for the packet thread, the shards and the simulator. After a turn a thread *rests* until its next beat, unless it has saved wake-ups up, as a quiet one has. The length is the least of three bounds.

| bound | why |
| --- | --- |
| a twelfth of the mean round trip, by voice, with none counted over 180 ms | The median is no good, since over half of a real ledger's stake is in Europe, where nodes would then never rest. A high quantile would let a tenth of the stake slow a city down. A mean moves only in proportion, and does not flap. |
| a tenth of a slot | It also bounds what liars can do. |
| 25 µs for each block a second, from 1.5 to 5 ms | The beat saves what each *block* costs. One lane of 8 MB would pay its delay and gain little. |

The beat stays at 1.5 ms for 10 s after a vote or a QUIC datagram, so neither waits longer than before. **A chain that sends its votes through the node therefore gets none of the long beat's saving.** Turns that read only votes would mend that, and need a socket of their own.
The same holds once a beat has found the socket 40% full, as it will where `rmem_max` has not been raised.

Calls end a rest, since a client that makes them one after another would get 200 a second. So do a leader's record of its slot, and the timers that pace a link.

`turn_us` now fixes the beat. `Config::turn` keeps its type and is the longest beat, so a program that set it low works as before.

## What each step gained

| step | CPU for 2 kB, as a share of the step before, in each pair | sleeps |
| --- | --- | --- |
| the beat, against `cc66ecaa`, both release builds | 0.75, 0.76, 0.82, 0.84 | 15 to 9 |
| the next three together | 1.01, 1.01, 0.90, 0.93 | 9 to 8 |
| repair looks only at open places | 23 to 4 µs in the profile | |
| a signature's table entries are fetched first | 51 to 39 µs | |
| a subscriber is woken once in a turn | 90 to 74 µs, and 2.2 sleeps of the API's thread to 1.6 | |
| [shared commits](store.md), with wire format 7 | 0.90, 0.89 | 8 to 5 |
| all of it, with [less control traffic](control-traffic.md), against `cc66ecaa`, both release builds | 0.62, 0.61, 0.65, 0.64 | 14 to 4 |

For 250 kB the beat took the send threads from 800 to 460 µs, since a run now has the shreds of several blocks. That gain was absent while a heavy load still cut the beat to a third, so only a short beat is cut.
The protocol used to send after each batch of 64 datagrams, and then hold the turn's other shreds for the relay's pause. They would have waited a whole beat, so now only the turn's tick sends.

In the simulator the beat adds 3 ms to the median wait in 16 lanes, and 3 or 4 to the p99 (`sixteen-lanes` among 100, and `many-small` among 60). With one lane, six seeds showed no change beyond their scatter.

`GetBlock` went to the packet thread once and to the read thread three times. The first visit ended the beat, so under `kestrel cluster`, whose client reads every block, a beat of 15 ms cost as much as one of 7.
A small block is now read as it is found. If its epoch lists its leader, nothing can void it, and the packet thread is not asked. Under slots that the client opens it still is.

## What failed

- **Making feeds wait for the beat.** A feed may run only 1.1 ms ahead of its link, and makes up for no lateness. The followers' median wait went from 242 to 856 ms in the simulator, which caught it because it shares the rule.
- **Making the results of writes wait for every beat.** With few blocks that saves nothing, and took the median wait of a crowded `one-city` from 8 to 15 ms.
- **A follower's margin.** With feeds mended, one follower behind three withholders still waited 3.2 s, where 2.7 s had passed the test. Six seeds showed no shift, so the margin had been luck.
  Asking a known withholder for repair only after the others passes both tests. A stricter form of that took the mean p99 of eight seeds from 1,680 to 1,560 ms. The margin is still thin.
- **Huge pages** for the code and the heap, against misses of the TLB: 784 and 793, 843 and 840, 763 and 764, 777 and 779 µs. The host's own pages may be small.
- **A beat of 10 ms** costs 0.75 and 0.76 as much as one of 5. But a block is then complete 21 ms after its last packet, and not 10, and each hop takes 3 ms more. That is beyond the 20 ms that a p99 may rise. `turn_us = 10000` gives it.
- **A queue of deadlines for repair.** A place leaves it when it is settled, and must come back after a void, a damaged block, a new epoch, a step of the clock or a false start. One missed case would stop its repair.
  Starting each lane's walk above its root has no state, and took five sixths of the cost.

## Where the rest goes

These are µs for a block of 2 kB, from `perf` with call graphs on an optimised debug build, scaled to its 730 µs. A release build takes about a tenth less. Control traffic and the judge have become cheaper since.

| | µs |
| --- | --- |
| the write thread | 148 |
| the API's thread, of which 40 are in the kernel | 100 |
| the kernel under the packet thread: sending 37, sleeping 27, reading 17 | 81 |
| the signature | 42 |
| opening, hashing and rebuilding | 35 |
| the rest of receiving, in the shard and in the core's table | 67 |
| the ledger's handling of writes and roots | 60 |
| statuses | 27 |
| other timers | 59 |
| events, packing, and the rest | 111 |

No function has 3% of it. After 5 ms of sleep a turn finds neither its code nor its data in a cache, so each step costs several times what it does in a loop. With 64 lanes a block costs 0.57 as much, so about 57% of the cost is for each *beat*, and the rest for each block.
That is why a third of the turns did not cost a third as much: every turn now runs all of the code.

Some scans are left. A status walks the slots in memory 40 times a second, the verdicts on the latest 128 waves are walked for each block, readiness looks at every lane for each rooted block, and a leader visits each of its slots of the last 2.5 s at every tick. Together they are about 45 µs.

At 250 kB, of 2,180 µs the packet thread takes 1,090, the send threads 390, the receive thread 280 with 4.6 sleeps, the write thread 235, workers 87 and the API 76. No call graph was taken there, nor at 20 kB.

## One city

Among six processes a small block took 1.5 ms from the client's call until it was sent, which includes gRPC and the leader's record, and 1.3 ms more until it was complete elsewhere, of which 0.5 are the path.
Among 16 on 8 cores the two were 2.9 and 2.6 ms, so the rest is waiting for cores. The beat there is under 0.1 ms, and that takes a third to a half more processor time than turns of 8 ms did.
The launcher had also rounded each packet's 0.5 ms up to whole milliseconds, at both ends.

**Not run:** `one-city` and the 120 processes of `many-small` on 32 quiet cores, and `thousand` with 1 MB.

## A quiet node

Among 16 nodes with a block of 2 kB every 400 ms, a node is woken about 40 times in a slot: 12 times by timers, and 25 by statuses, probes and fingerprints. That is from the simulator, before control traffic was cut. At 85 µs each it would be the whole cost, which was not measured again, and the aim of 1.5 ms allows 18.
The beat cannot help, since a quiet node cannot know that a packet is not a block without waking. That needs fewer control packets, or a port of their own.

## Blocks of 8 MB

[Shards](shards.md) had found 4 to 8% more than `cc66ecaa`. In four pairs of release builds, with the beat and before wire format 7, the median node took 58.9, 60.0, 56.2 and 64.5 ms before, and 61.5, 56.5, 61.7 and 60.7 after: the same in the mean, and 6% apart by the cores that a run had.
Two pairs of profiles had 5.6% more samples in the packet thread. Two fifths of those were in `memmove`, a sixth in `malloc`, and a sixth in the core's handling of reports. So the likely cause is values that are moved across the seam. Their callers were not traced.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

The beat is the least of these three, which makes it 5 ms for many blocks across oceans, and under 0.1 ms in one city:

- a twelfth of the mean round trip to the members;
- a tenth of a slot;
- 1.5 ms for up to 60 blocks a second, rising to 5 ms for 200. It stays at 1.5 while votes or [messages](../docs/messages.md) flow, or if the socket would fill.

A beat of over 1.5 ms *stretches* on a machine that is short of processors. It lasts for at least eight of the thread's mean waits for one, and at most four times its usual length. Shards keep the packet thread's beat while their sockets stay under a fifth full.

The results of writes wait only for a beat of over 1.5 ms. Clients' calls and a leader's record of its slot never do. Nor does the pacing of a leader, of votes, of feeds or of a full link, unless the thread has lately had to wait for a processor.
