# A leader's work, without jobs and workers

**The jobs and workers are gone, and a leader codes and sends through its shards. The three aims for speed are missed.**

| | before | now | aim |
| --- | --- | --- | --- |
| a leader's CPU ms for 8 MB among 2,000 | about 190 to 230 | 211, under a benchmark that now plays more | 60 |
| `Publish` at a lone node, MB/s | 280 to 300 | 400 to 510 | 1,000 |
| `small-committee`, wire bytes | about 2.0 | 1.05 at 195 MB/s; 1.7 at 512, which overloads it | 1.2 at 512, on time |

The 1.05 is of a build without the control law, and that run too refused 2 of its 250 blocks. The column *now* is single runs of a release build on 32 quiet cores of an AMD EPYC, but for the 1.05. That and all other figures here are from a busy machine, and mostly from optimised debug builds. No versions were timed alternately three times.

## The design

| question | answer | what lost, and why |
| --- | --- | --- |
| Who codes a set? | With one shard the core, when the set is due. With several, any shard in turn, by `Delivery::Code`, up to 64 sets ahead. | The shard of the set's class would code a whole batch of 16 alone. |
| And a short set? | The core. | A small block would pay two wake-ups for a few µs of work. |
| Who copies the client's bytes? | Whoever codes them, if a full set lies in one of the client's buffers. | Coding in that buffer would let one kept set hold a whole block's memory. |
| Who sends? | The core packs and numbers, and idle shards seal and send from [the shared outbox](shard-threads.md). | Handing rows to shards was planned. It would give each class a second thread that numbers it, and making and packing rows is under a tenth of the core's time. |
| Does `Adopt` carry the set? | No. | Nothing in a shard needs its bytes. |

With the jobs went the stage in which a set was away to be rebuilt, the parking of shreds during a signature check, and the constants that said when workers start.

## What each change gave by itself

| change | before | after |
| --- | --- | --- |
| Relay maps wait in the outbox like shreds, so shards send them. Last byte to last shred, p50 in ms | 22 | 7; it was 5 to 6 with send threads |
| A lone leader makes no packets, waits for no pace, and keeps no sets for partners. `Publish` to memory | 290 | 470 |
| Coding in 8 shards, to memory | 470 | 440, since the store is the limit |
| A tick skips the slots whose first waves are over | 1.8 ms of the core for each block, at 50 blocks a second | 490 MB/s |
| 64 sets ahead in place of 32 | | no change beyond the noise |
| Only the part of a block above the node's duty counts against sending it directly: `all-propose` among 50, simulated on 1 Gbit/s, p50, p99 and wire bytes | 100, 260, 1.85 | 90, 255, 1.79; no change on 10 Gbit/s |
| Second copies leave while the first wait for the pace: whole blocks among 100, simulated | 278, 393, 1.93 | 271, 394, 1.88 |
| Grants are reviewed every 40 ms among 2,000; unanswered probes are in a hash table | about 13 and 6 ms in the profile | not timed alone |

Most of the gain in `Publish` is therefore a lone node's. A leader with peers still has its pace and its packets.

**Ending the turn after each batch of direct sets gained nothing,** and its patch is deleted. 1 MB among four processes took 13, 11 and 10 ms with it, and 11, 11 and 11 without. Once the send threads had gone, it took 14 and 12 against 12 and 12.

## Where a leader's time goes

Of 211 ms the packet thread has 116, the shards 74, the API 12 and the store 8. A block takes about 2,000 sends of shreds, 4,000 of relay maps and 4,700 to 5,800 probes. The benchmark's validators now introduce themselves, so 3,500 receipts ride on those too.

| share of the packet thread | |
| --- | --- |
| 22% | system calls for sending, mostly probes |
| 12% | looking which members are due a probe, and making those |
| 12% | reading their answers |
| 12% | the leader's tick, with 4% for rows of shreds |
| 9% | choosing zones and heads |
| 8% | packing |
| 8% | sleeping and waking |

On 32 quiet Zen 3 cores a block takes 183 to 199 ms, and 185 to 190 at `cc66ecaa`. A later profile with one shard had 28% in `sendmmsg`, 8% in writing datagrams out, 6.5% in choosing whom to probe, 5% each in choosing zones,
reading answers and storing, and 8% in the API. Making the three that are pure computation free would save a fifth, so they were left.

A block of 8 MB is about 22,000 shreds, 6,000 maps and 8,000 other messages out, and the answers in. So one of 4 MB is some 30,000 packets, on machines whose four validators [shared 25,000 a second](where-the-time-goes.md#the-limit).
That alone would explain why such a leader took 1.1 s there.

Coding and hashing are 6 ms. **Probes and maps are over half of the whole,** and shreds, the API and the store alone come to about 70. So 60 needs a leader that hardly probes.

Probes were left as they are, since no way was found to make them rarer at no cost, and there was no time to simulate 1,000 nodes under the four faults. These are calculations:

- An exchange is about 3.6 probes, since a silent member is asked every 40 ms and most round trips are longer. One probe, and three more only if it is overdue, would be 1.9.
  That finds a crash a round trip later, and takes a live member for dead a quarter as often. For members with little stake it would save about 25 ms.
- Only the last exchange before a plan decides it. Timing each member's exchange for that would save a third, and far more for a leader of one slot, which watches for 2.3 s.
- A probe that rides with the map saves its send, but comes half a period early. That cancels out.

## Where `Publish` goes

The trial waits for each block to be durable before it begins the next. A block of 8 MB takes 16 to 20 ms, where the aim allows 8. The shards code it in about 2, and the core signs it in about 3.
The write thread is busy for 11 to 13 ms, in memory mostly with fresh pages. The slot's record comes before that, and the block's after it. So the store's rate bounds the call, and one call at a time cannot reach even that.
A trace on the disk showed six or seven writes of sets in each call, which took 7 to 8 ms together, and four syncs with three small writes, which took 2.5. So the disk alone is over the aim's 8 ms.

## `small-committee`

With lanes, relaying only trades copies between links. The old rule priced a leader's copies as if it relayed for nobody. At 25 Gbit/s even that sends directly, but a measured limit has blocks relayed, which adds work to a cluster that is short of processors.
Now a block of up to four fifths of the others' mean goes directly on any link, and a larger one is priced only by its excess. The gain was not measured alone on real nodes.

**At 512 MB/s the cluster is at the machine's limit, and the aim is missed.** With sockets of 4 MB, two early runs had 27 and 28% of the pairs within 1 s, and 576,000 and 739,000 packets met full queues.
With 32 MB and [bug 2860](bugs/2860-a-stream-was-kept-for-a-former-ward.md) fixed, three runs on 32 Zen 3 cores had 99.3, 74 and 99.0%, where `cc66ecaa` had 25 to 33. The two changes were not run apart.
Leaders refused 7, 105 and 10 blocks of 1,000, and the p99 was 300 ms at best. At 256 MB/s one run held, with a p99 of 157.

A node takes 9.4 CPU ms for each MB there, so the five take 24 cores, besides the launcher. All five blocks come at a slot's start, and then wait for cores. This is a profile of 205 MB/s on 12 Zen 5 cores, which were 81% busy:

| share of the cores | |
| --- | --- |
| 31% | the shards: copying 4, hashing 3.5, coding 3.3, writing datagrams out 2.9, system calls 4.5, signatures about 3 |
| 18% | the store, of which 9 are tmpfs allocating pages in `fallocate` |
| 11% | the packet threads, with no function over 1 |
| 10% | the API, with every block read back |
| 10% | the launcher, which makes the blocks and hashes what it reads |

- **A cap on `direct_rate` gains nothing, and was not built.** Declaring links of 10 Gbit/s caps it at 8, and gave 96% and 36 refusals in one run. With sockets of 32 MB the two better runs dropped no packet anyway.
- Huge pages for tmpfs doubled the store's share on that virtual machine.
- The first second is the worst. Until a leader has seen the other lanes it has large blocks relayed, and the receivers then get up to a spare shred for each new one. One of the smaller runs never recovered from its first slot.

## Wrong guesses

- I took [bug 746](bugs/746-a-striped-leader-finishes-late.md) for second copies that leave the pace idle. That fault was real, but mending it changed nothing in the run that shows the bug.
- I expected coding to bound `Publish`. Eight shards moved the limit to the store at the same rate.
