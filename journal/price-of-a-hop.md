# The price of a hop, and 1 MB on a LAN

## The problem

Among four nodes on 10 Gbit/s, 1 MB took 9.3 ms against 3.0 for bare TCP, at 1.85 wire bytes. The leader relayed it, because a hop was priced at 1 ms and the copies took 1.8 ms more than one.
**The aim was half that time, and it is missed:** it now takes two thirds to four fifths.

## What each step gave

These are medians in ms of `lan-4` in `peers/end-to-end`, on eight cores of a busy Xeon VM. Each figure is one run of 16 blocks, and runs of one build differ by about 1 ms.

| step | wait | wire bytes |
| --- | --- | --- |
| before | 9.6 | 1.85 |
| 0.25 ms more for each set of a batch | 7.9 | 1.17 |
| and coding one set at a time, or two, or doubling | 8.5, 9.3, 8.3 | |
| the price, and buffers that are stocked in idle time | 7.8, 8.1 | |
| and one set at a time, or two, or doubling | 6.4; 6.9; 7.1, 6.8 | |
| all that with the beat and wire format 7, in turn with the first build | 9.5, 7.0, 6.7 against 10.6, 10.4, 10.3 | 1.17 |

A batch of direct sets is now a quarter of those before it, and at least one. One at a time would take a turn for each of a large block's 64 sets.

## Where the rest goes

In a timeline from `perf`, the leader codes and signs for 2 to 2.7 ms, and only then do its send threads begin. They take 1.5 to 2.5 ms, and the switch as long beside them.
Each receiver then needs 3.4 ms of one thread, and its client 0.7 to copy the block.

So the batches do not overlap yet: a driver sends at the end of its turn, and one turn codes them all. Ending the turn after each batch [gained nothing](leading-in-shards.md). A receiver's 3.4 ms and the copy leave about 4.5.

## What failed

- **Smaller batches alone gained nothing.** A profile showed the leader in the kernel's page allocator for two thirds of its time. A transport keeps its blocks, so its pool of buffers gets none back until its memory is full.
  It now touches up to 4 MB ahead. A transport that has run for long never had that cost, so this helps only its first minutes.
- **A price for every set of the block** sent 8 MB directly among four overloaded nodes, and leaders were then told 4.6 to 5.3 MB/s a lane, against 6.3 (simulated). Only one batch waits for the relays, so only 16 sets count.
- **Applying that price to what is left of a block** switched its last 2.7 MB to direct copies, and the same test lost 6 of 57 copies. The price now decides only for a whole block.

## What is not met

These are three runs each on 32 cores of an AMD EPYC, alternately, with seed 91. The second build was `e2da6700`, which had that patch, the beat and wire format 7 too.

| | `cc66ecaa` | after | aim |
| --- | --- | --- | --- |
| `lan-4`, 1 MB, ms. Bare TCP took 3.0 to 3.6, and threads waited 4 ms a slot for cores | 12.3, 12.7, 12.3 | 8.5, 11.0, 10.5 | half |
| `one-city`, p50 and p99 | 6 and 12 to 13 | 5 to 6, and 12 to 14 | 3 and 6 |
| `small-committee`, wire bytes | 2.11 to 2.24 | 1.95 to 2.14 | 1.2 |

`small-committee` overloaded both builds, which had 12 to 22% of the pairs within 1 s, so its bytes are mostly recovery. `one-city` was not profiled.

**An undeclared link still counts as 16 Mbit/s** ([bug 750](bugs/750-one-hop-trusts-undeclared-links.md)). `demo` would need proof of about 700. A probe behind one of a head's bursts of 300 kB could show 200 at 5 ms of jitter,
and what a node receives says nothing of its way out. Sending the last set both ways would cost a link of 50 Mbit/s 330 ms for each block. None of those was built.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

Relaying saves the leader's link all copies of a block but one, and costs a further hop. So a leader sends sets *directly* to every member if they all fit in half a slot, and if

    time on its link for all the copies − time for one relayed copy  ≤  half the round trip to its heads + 1 ms + 0.25 ms for each full set, up to 16

On 1 Gbit/s with 25 ms a hop, that holds up to about 1.5 MB among 4 nodes, and 200 kB among 16. Among 4 nodes in one rack on 10 Gbit/s it holds up to 2.7 MB. The rule trusts the declared link until the leader has a grant.
With [lanes](../docs/lanes.md), only the part of a block counts that is above the leader's share of the other lanes' blocks, which it would have to relay. So a committee in which all lead alike relays nothing.
