# 267. Awaited blocks that connect take a disk over its limit (fixed in part)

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

With a limit, repair leaves the blocks up to a named root to the trail, which fetches them as room allows. `Round::block` excepted a block that the client awaits.
The check before the write lets in any set whose parent is connected. So each awaited block connected, was rooted, and let in the next, at the peers' speed.

In the table's last row, the 33 blocks that nobody awaited came at the peers' speed too. That was not traced. The suspects are `room_for_the_chain`, and the rule that
ends the waits once both halves of the limit are full.

## Fix

With a limit, an awaited or fetched block is left to the trail if it is among the trail's next blocks, has not had its turn, and the trail is moving (`Trail::is_coming_to`).
The trail is moving if a further block has had its turn within 3 s. So a call passes a trail that stands still after at most that long, for whatever reason it stands.

## Tests

They are in `joining.rs`. `a_node_catches_up_within_its_limit_although_its_client_awaits_the_old_blocks` fails without the fix. With a limit of 24 blocks, the node held 61 if they were awaited in turn, and 80 if all were at once.
`an_awaited_block_soon_passes_a_trail_that_stands_still` guards the cases that the failed tries broke.

On real processes, with 200 blocks:

| calls | peak before, in limits | after |
| --- | --- | --- |
| none | 0.92 | not changed |
| one at a time, oldest first | 9.2 | 0.92, 1.01 and 1.43 |
| 180 at once | 9.0 | 7.5 |
| the last 27 of 60 at once, in the first 0.6 s | 5.5 | 0.85 |

In the run with 1.43 the node caught up in 35 s, at about the pace at which D8 fetches without room. Why it did not go on waiting was not traced. The other two had not caught up after 70 s, like the one without calls.

## What is left

Once the trail has stood still for 3 s, or before its first turn, awaited blocks come at the peers' speed as before. Two tests show that, and are expected to fail.

- `a_node_whose_client_awaits_the_old_blocks_stays_within_its_limit_while_its_archive_pauses`.
- `a_node_with_a_slow_archive_stays_within_its_limit_although_its_client_awaits_far_blocks`. Awaited blocks beyond the next 64 get their share of the limit even if no room is free.
  The trail then waits for the archive to free that much. That is probably the third row of the table. Leaving those to the trail too would make a call for the named root wait for the whole gap.

## Cost

A call for one of the next 64 blocks waits for those before it, at the archive's pace. That was about 1.5 blocks a second in these runs, so up to some 40 s, where it took 50 ms. Each block before it can add at most 3 s.
Nodes without a limit, and blocks that no named root covers, are not affected. No format changes.

## Failed tries

Five other rules were built, and run in the protocol's test network, but not on real processes. Each leaves some awaited blocks to the trail, if the disk has a limit.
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

The fix is the fourth rule, with a bounded wait of its own.
