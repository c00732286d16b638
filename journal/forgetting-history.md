# Forgetting history

Can a node whose peers start from snapshots keep its disk level, without an archive? [The storage page](../docs/storage.md#forgetting) and
[D11](../docs/node-rules.md#forks-and-durability) describe the result.

## What was chosen

A node that has forgotten is a late joiner whose start has moved. So reads, ranges, replays and the status needed no new answers. The one new rule is that it never fills in.

It is off unless the config allows it, since one wrong call by a client would otherwise delete a chain for good.

| to give the space back | why not |
| --- | --- |
| only make holes | The pages of records stay, so the log and a recovery grow for ever. |
| remove only the oldest segments | The root of a lane that has stopped would hold back all later ones. |
| copy kept blocks forward | That needs room on a full disk, and live blocks wait for it. |
| leave proofs and signed slots to the checkpoint and the index | A recovery from the segments alone would lose them. |
| keep those in a file of their own | It would be a second kind of file that cannot be made again. |
| **remove any segment that no kept block needs, after repeating in the log what must stay** | |

**An archive rules it out.** A node never deletes an object, so forgetting would free nothing there. Yet a recovery would need new rules, so as not to bring back
what the objects still have. Whoever has an archive has also said that the blocks are to be kept.

**The format is still 7.** Release 0.2.0 refuses the new record, in a segment and in the checkpoint. So a folder that never forgets can still go back to it, and none needs a migration.

**A peer says when it has forgotten.** Without that, a node could not tell it from an outage. One peer's word is enough, since it changes only a warning.

## What was measured

The example `throughput` of `kestrel-api` runs a node without peers. Each figure is from one run of an optimized build with debug assertions, on 32 cores with a load of 70 to 170.
So the times are upper bounds.

    throughput forget --blocks 100000 --block-bytes 20000 --keep 1000

That forgets after every block, and keeps 20 MB of blocks. On tmpfs, the most that it took in each 10,000 blocks was 27.1 to 27.3 MB of segments, 352 kB of index, and 40 MB of memory.

    throughput forget-all --blocks 1000000 --block-bytes 100

That forgets a whole chain at once, on ext4. It times 1,000 new blocks before the call and 1,000 after it, each from its opening to its root.

| chain | through | the call | median block, before and after | slowest block, before and after |
| --- | --- | --- | --- | --- |
| 1,000 | library | 7 ms | 24, 25 ms | 159, 144 ms |
| 1,000 | gRPC | 7 ms | 24, 24 ms | 151, 129 ms |
| 1,000,000 | library | 16 ms | 20, 21 ms | 99, 161 ms |
| 1,000,000 | gRPC | 12 ms | 20, 21 ms | 124, 90 ms |

When those blocks were done, 23 s later, the long chain's segments had gone from 712 to 15 MB, and its index from 248 to 0.5 MB.

## What went wrong

- The store's fault tests ran out of memory at one seed. A segment that was mostly proofs was repeated in a new one, which then went in its turn. Such a segment now stays.
- A recovery took the index's entries for forgotten blocks as signs of damage.
- The test with real processes got no space back. A checkpoint had dropped the forgotten blocks from the index before their holes were made. They now stay until then.
- A follower was never told that its upstream had forgotten, since the message counted as one among members. Only a trial by hand showed that.
- The explorer found that a replay left out forks that had been dropped before the new start, although the subscriber had been told of them.
- The explorer's model had to learn three things that hold for any start: no earlier slot is reported missing, an earlier root is refused, and a recovery cannot know of a record that is lost.

## What is left

- Proofs are never forgotten, so they are the one thing that still grows.
- After each start, the node reads the records of all its kept blocks once before it removes a segment.
- A folder with an archive cannot begin to forget. Its node must join late on a new folder.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

- It removes each segment that a checkpoint covers and no kept block needs, in any order. So a lane that has stopped holds back only the segments of its own blocks.
- It first repeats in the log what must outlive the segment: proofs and the notes of their leaders, the witnesses of kept slots, epochs, signed slots and the client's instructions.
  So the segments alone still suffice for a recovery. If that is over half of the segment, the segment stays.
- In a segment that stays, it makes holes where forgotten blocks were.
- A checkpoint rewrites each file of the index that is mostly forgotten.

Space comes back by whole segments, so a node that may forget keeps those small: 1 MiB for each that it has, from 4 to 64 MiB.

A recovery begins each chain where the latest such record says, and does not count a removed segment as lost, unless the record of that is lost too. A folder cannot both forget and have an archive.
