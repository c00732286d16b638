# 236. Blocks that were fetched again filled the disk

## How it showed

An independent tester of the clients found it on real processes at `8100249`. A node with a limit of 20 MB adopted a new archive, on an S3 that took 200 ms
for a call. A client read each of 250 old blocks of 1 MB once, while the chain grew. The node's blocks reached 12 times the limit. A disk of 100 MB was full after 12 s,
and the node could no longer store new blocks in time. That broke P73. Any large loss in the archive did the same, whether a client or a peer read the blocks.

## Cause

Repair fetched every damaged block at once, with no look at the room. A block that the archive has lost is a new file on the disk, and leaves it only when the archiver
has moved it again. Peers are much faster than that.

## Fix

The store now says of each damaged block whether it may wait. It may if it has moved to the archive, and only a reader has missed it there. Repair begins as many of those
as the limit has room for, by the rule for filling in (D8). A block that is arriving goes on, since only a whole one can move.

All other blocks are fetched as before: a damaged local block, an owed one, a damaged leftover, and one that the chain's index needs. Making room may depend on those.

## Tests

- `blocks_that_the_archive_has_lost_are_fetched_again_within_the_limit`. Without the fix the blocks take 3.7 times the limit.
- `a_damaged_local_block_is_mended_while_those_that_the_archive_has_lost_wait_for_room`

The first case was run again on real processes, with the disk of 100 MB. Before the fix the disk filled, with 33 disk faults. After it there were none, and the peak was
1.16 times the limit. That archive barely keeps up with the chain, and the peak is 1.11 with no reads at all. At 50 ms for a call the peak was 0.96.

## Cost

A node at its limit refills its archive only in the headroom that new blocks leave: about two blocks a second, at 50 ms for a call. It refills nothing while its archive takes
no writes, or is no faster than the chain. Reads of those blocks fail with `DATA_LOSS` for that long. A higher limit ends the wait.
Up to 1,024 blocks wait, and any others must be read again.

Blocks that are already arriving when the room runs out can take the disk a few blocks over its limit.

## Failed tries

None was built. Making every old block wait would have stopped a node for good if its archiver needed one of them, as in [bug 242](242-a-disk-filled-while-the-index-was-rebuilt.md).
The bounded wait of [bug 36](36-a-node-at-its-limit-stopped-following.md) lets five blocks a second through, which is more than this archive takes.

## Review

An independent tester ran the case on real processes at `f828896`, before the fix and after it, and found the tests as strict as before.
The same review found bug 266, which follows from the fix of bug 242, and [bug 267](267-awaited-blocks-that-connect-take-a-disk-over-its-limit.md).
