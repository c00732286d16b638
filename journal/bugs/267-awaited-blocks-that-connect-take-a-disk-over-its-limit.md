# 267. Awaited blocks that connect take a disk over its limit

## How it showed

An independent tester found it on real processes at `f828896`. It is the rest of [bug 248](248-awaited-blocks-took-a-disk-over-its-limit.md), and is the same before that fix and after it.
A node was 200 blocks of 100 kB behind. Its limit was 2.4 MB, and its S3 took 100 ms for a call. The client named the root, and called `AwaitBlock` for the old blocks.

| calls | peak, in limits |
| --- | --- |
| none | 0.92 |
| one at a time, oldest first | 8.9, within 2.3 s |
| the same, 130 blocks behind with a limit of 1.3 MB | 10.3 |
| 180 at once | 9.2 |
| the last 27 of 60 at once, with a limit of 1.3 MB and 300 ms for a call | 5.5 |

That breaks P73 and D8. A disk of 5 MB filled, and had a fault for most of the 29 s that catching up took. Nothing was lost.

## Cause

With a limit, repair leaves the blocks up to a named root to the trail, which fetches them as room allows. `Round::block` excepts a block that the client awaits.
The check before the write lets in any set whose parent is connected. So each awaited block connects, is rooted, and lets in the next, at the peers' speed.

In the table's last row, the 33 blocks that nobody awaited came at the peers' speed too. That was not traced. The suspects are `room_for_the_chain`, and the rule that
ends the waits once both halves of the limit are full.

## Tests

`a_node_catches_up_within_its_limit_although_its_client_awaits_the_old_blocks` is expected to fail. With a limit of 24 blocks, the node holds 23 if none is awaited,
61 if they are awaited in turn, and 80 if all are at once. The test of bug 248 looks at the disk only before the gap has closed.
Two more are expected to fail: `..._while_its_archive_pauses` (100 blocks), and `..._although_its_client_awaits_far_blocks`, with a slow archive (87 and 95).

`an_awaited_block_soon_passes_a_trail_that_stands_still` guards the cases that the first five tries broke. The tests of bug 307 guard the sixth.

## Failed tries

Five rules were built, and run in the protocol's test network, but not on real processes. Each leaves some awaited blocks to the trail, if the disk has a limit.
"Stuck" means that a call had not ended after about two minutes.

| an awaited block is left to the trail | peak of 24: in turn, at once | what goes wrong |
| --- | --- | --- |
| if it is in or before the slot of a named root | 23, 23 | After one mistyped root in a later slot, the first call is stuck, even with room. Also as in the third row. |
| the same, but only at the limit | 24, 38 | The limit is still broken. Also as in the third row. |
| if it is on the trail | 23, 23 | With the archive down and the disk nearly full, the calls are stuck after about 11 of 40 blocks. |
| if it is among the trail's next blocks, which will connect | 23, 23 | The same. |
| the same, unless the disk is nearly full | 23, 23 | See below. |

The last rule came closest. It did not slow a node without a limit, or an engine that awaits each height before it names it, even with the archive down or a mistyped root.
It was not kept, since it makes a call depend on every earlier block:

- If the headers of the oldest 5 or 15 blocks arrive and their shreds do not, the trail never reaches a later block. A call for one that the peers have is then stuck. Without the rule it
  ends in 50 ms. That would break P40, which is worse than a disk that is over its limit for a while.
- With the archive down, and a history larger than the limit behind one named root, a call waits for 30 s. Without the rule the longest took 250 ms.

It also fails the test of bug 248, which expects awaited blocks to get their share of the limit.

A fix must let an awaited block pass a trail that does not move, so it needs a bounded wait of its own.

**A sixth try had one, and was undone.** It was the fourth rule, but only while some further block had had its turn within 3 s. The first test passed, and the other two did not. On real processes:

| calls | peak before, in limits | with the try |
| --- | --- | --- |
| one at a time, oldest first | 9.2 | 0.92, 1.01 and 1.43 |
| 180 at once | 9.0 | 7.5 |
| the last 27 of 60 at once, in the first 0.6 s | 5.5 | 0.85 |

A call could then take some 40 s, where it took 50 ms. Worse, an engine that syncs never caught up with a fast chain ([bug 307](307-a-syncing-engine-never-caught-up.md)).
A disk over its limit loses nothing, so that was the worse bug. A fix must also let awaited blocks outrun the chain, whose pace such a node does not know.

## Outcome

Closed by [letting the store set the pace](../the-store-sets-the-pace.md) (`6740dc3b`). `a_node_catches_up_within_its_limit_although_its_client_awaits_the_old_blocks` now passes.
