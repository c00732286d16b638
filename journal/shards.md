# Shards own the bytes, and the core owns the decisions

This page has the seam, and how it was checked while one shard ran on the core's thread. [Several shards](shard-threads.md) has the threads, their gain, and the steps that are left.

## The problem

Every byte passes the packet thread, which stops at 250 MB/s ([jobs](jobs.md)). A bare prototype that gave each of four threads its own socket and sets carried 1,000 MB/s, and no other lever passed 250.
What kept the real node from that was `Assembly`. It held the shreds, and statuses, repair, the judge, stripes, serving, the leader and the ledger all read it. It also held the disk's stages.
Admitting a shred asked the fetcher, and relaying one read the relay maps and the leaves while those changed.

## The seam

`crates/plane/src/seam.rs` has the types, and `view.rs` the view. All are `Send`, and so is `Shard`. While the shard has a turn it is taken out of `Broadcast`, so the core cannot read it even by mistake.

| report | how often | the core then |
| --- | --- | --- |
| `Unknown`, `Seen` | once for a set | compares its header with all evidence; adds it to the table, with a witness |
| `Progress` | once in a turn for each set that changed | copies its bitmaps and times |
| `Rebuilt`, `Invalid` | once for a set | bans its garblers, and gives it out |
| `Pushed` | once in a turn | tells statuses and the circle |
| `Router`, `LacksMap` | a few times in a slot | shows a map to peers, joins an echo, or asks for a map |
| `Referred` | for each message, answer, half of a proof, guest's packet, packet of an unopened slot, or shred of a set that the shard may not let in | settles it, or hands it back by `Take` or `Handle` |
| `Received`, `Lent` | for each answer, or each whole shred at a follower; for each `Lend` | tells the fetcher or the follower; serves the peer |
| `Job` | under load | has a worker run it |

| order | when |
| --- | --- |
| `View`, then `MapKnown` or `Purge` | a map, a wish, a grant, a ban, a completed block or a root |
| `Adopt`, `Reopen`, `Refuse`, `Empty`, `Forget` | the table decides what stays in memory |
| `ForgetWaves`, `ForgetPeer` | an epoch, or a change of keys |
| `Take`, `Handle`, `Lend` | the answers to `Referred` |

The **view** has the whole relay maps, the contested slots, this node's leaves and feeders, the bans, and for each lane the place from which on nothing is stored.
The epoch, the keys and the live places are not in it, since `Env` already has them in an `Arc<Cluster>` that is copied on writing.

Four decisions carry the rest.

- **The shard lets in only the plain case** (`may_admit`): a live slot, its own leader, within the rules, no conflict, and a sender that has never forged. The core would admit any such set whatever else it knows.
  So the view needs no wanted sets, trust or rations, and rule I2 is unchanged.
- **Progress is state and not change,** and one follows each order. A report that crosses an order is put right by the next, so neither needs a generation number.
- **Only `Rebuilt` makes a set whole,** and it brings the bytes. A stale "whole" could otherwise have the ledger write a block's record after it had dropped one of the sets.
- **The disk is the ledger's.** The table has one stage `Whole`, with a serial number. The ledger's `InOrder` keeps which sets the store has confirmed, by that number, so a set that was dropped and rebuilt needs no hook.
  One bit of the old `declined` is left, as `Regather::WhenAsked`, because the packet path and statuses must know that a set takes no more of its wave (bug 2020).

`Router` is the one interface that says who is owed a shred. `TreeRouter` and `StripeRouter` keep what has been sent, the queues and the budgets. What is *decided* stays in the core: which maps count, wishes, grants and heads.

## How it was checked

**The records are the same, byte for byte.** Each run was `kestrel sim --counters --events` on the commit before the cut and on the one after. The simulator charges for each signature, rebuild and layout, and all draws come from one stream.
So one extra check, or two draws that change places, shows.

| runs, mostly with fewer nodes or smaller blocks than their files | after the cut | with the shard |
| --- | --- | --- |
| `ordeal`, `forks-and-restarts`, `hostile-lanes`, `sixteen-lanes`, `consensus-slots`, `followers-hostile`, `promise`, `a-third-withholds`, `overloaded`, `small-blocks`, `demo` | the same, and all counters | the same, and all counters † |
| two changes of epoch with garblers, by maps and by stripes; consensus slots by stripes; carriers among 300; the default map; a stream of 38,738 jobs | not run | the same, and all counters † |
| `siege`: floods, forgeries, garbling and replays; the same by stripes | the same, and all counters; not run | the same, but 655 of 1.1 million packets with a bad MAC count as that, and not as spare |

† Before `Referral::Tail` was added, after which only `forks-and-restarts` and both sieges were run again. The simulator has no transports, so those rest on their tests.

**The cost is the same or up to 4% more.** `kestrel bench` ran eight times for each build, alternately, on 32 shared cores at a load of 100 to 140. Both were optimised debug builds, so without inlining across crates. No release build was timed.

| CPU ms for a block: median, and range | before | with the shard |
| --- | --- | --- |
| median stake, 8 MB | 82 (77 to 87) | 86 (80 to 89) |
| its packet thread | 66 (62 to 70) | 69 (65 to 71) |
| most stake | 441 (392 to 461) | 449 (408 to 480) |
| its packet thread | 112 (107 to 118) | 116 (111 to 121) |
| 16 lanes of 250 kB | 5.0 (4.2 to 5.1) | 5.0 (4.5 to 5.1) |

Two pairs of profiles were taken at the same moment. The packet thread had 3.5% fewer samples with the shard at the median stake, and 2.3% more at the top.
Taking and noting progress, which is the only new work for each batch, was 0.7% of that thread. The highest rate was not measured, since the machine was full.

**Release builds on a quiet machine cost 4 to 8% more than `cc66ecaa`.** Each ran three times, alternately, on 32 cores of an AMD EPYC without GFNI, as `kestrel bench --only ROLE --slots 40`.
The two commits are 105 apart, so this does not isolate the shard. The leader, which the shard hardly touches, rose as much. No profile was taken. Nor was it traced why that machine takes over twice the documented times.

| CPU ms for a block, in the order of the runs | `cc66ecaa` | `a9f335d2` | medians |
| --- | --- | --- | --- |
| median stake, 8 MB | 166, 157, 179 | 158, 179, 182 | +7.8% |
| most stake | 822, 832, 811 | 856, 782, 895 | +4.2% |
| leader | 485, 498, 474 | 516, 501, 532 | +6.5% |
| median stake, 16 lanes of 250 kB every 50 ms, on 4 cores | 7.10, 7.55, 7.46 | 7.87, 8.47, 7.82 | +5.4% |

**The seam bears a delay.** In an experiment the core heard every report 2 ms late, still on one thread. All five promises held in six scenarios, and in 60 random ones of `kestrel sim --explore`.

| one run each | p50 and p99 in ms: inline; late | signature checks: inline | late | late, and mended |
| --- | --- | --- | --- | --- |
| `promise`, 100 nodes | 100, 215; 103, 282 | 23,685 | 23,687 | not run |
| `forks-and-restarts` | 26, 152; 28, 156 | 14,201 | 42,050 | 14,293 |
| `consensus-slots` | 62, 211; 65, 220 | 28,465 | 124,704 | 31,485 |
| two changes of epoch, by stripes | 71, 196; 74, 220 | 44,361 | 152,775 | 48,477 |

It found one fault. The core learns of a set that it has itself let in only when `Seen` comes back, so it checks the signature of every answer until then. The mending is to call `handle_seen` at admission, and to ignore a second `Seen`.
The core now does so. The late runs are of a later commit than the inline ones, and their p99 was not traced.

## What failed, and what was rejected

- **Dropping the question "is a tail asked for?" from the short way.** A useless answer for a last set is now authenticated, since only the core knows that. At first it was then handled in full, and `siege` differed, while 17 other runs did not.
  I blamed jobs, and then forgeries that conflict with shown headers. Both were wrong. It took a flood *and* a garbler: the flooder's requests drew garbled answers, which now cost it signature checks. `Referral::Tail` restores the old rule.
- **A cache of trees for each side.** The leader and its own shard would both lay out every lap, and so would each further shard. They share one, which is locked once for a wave. Laying maps out on arrival would do needless work.
- **Having the core let in the first set of every slot.** That needs no places in the view, but puts a round trip to the core in front of every small block, at every hop.
- **The held blocks in the view.** There can be 20,000 of them, and each block would copy them. One place for each lane errs only toward asking the core.
- **Reports as return values.** A packet can make several, and the core must hear `Seen` before the shred is relayed, since that times a slot that follows consensus. A trait that the shard calls keeps that order inline, and becomes a queue on a thread.
- **Deleting jobs now.** Without them the packet thread took 1,140 to 1,480 ns for a packet, against 660 to 820 ([jobs](jobs.md)). Until shards have threads, that would only lower the highest rate.
