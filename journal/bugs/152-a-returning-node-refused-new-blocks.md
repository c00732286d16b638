# 152. A node that returned while its archive was down refused new blocks

## How it showed

Found by the independent check of the promises, on real processes, in three runs of three. A member with a limit of twenty blocks lost its archive, and was away for 10 s.
From about 4 s after its return it dropped 10 to 12 new blocks in a row, reported them missing, and repaired them up to 4.8 s late (P6, P69). Nothing was lost.

## Cause

It is what was left of [bug 36](36-a-node-at-its-limit-stopped-following.md). Without room the gap is fetched at twice the pace of slots, and meanwhile new blocks do not connect.
They were refused once they took half of the limit, although the disk was over its limit already, and took each of them later.

## Fix

On a disk that is over its limit, new blocks get their share of all that it holds (`Crowding` in `chain/write_queue.rs`, D8). The gap's blocks connect and come two in each slot, so that share
grows faster than new blocks can fill it. The waits of 2 s and 30 s end once both halves of the limit are full, or the share would be used up before it began to grow.

A disk that is within its limit, or is itself nearly full, is treated as before. So are the blocks of a gap that is fetched backwards. Blocks that never connect can take no more than those that do.

## Tests

- `a_node_that_returns_while_its_archive_is_down_takes_each_new_block_as_it_comes`
- `new_blocks_may_take_half_of_a_disk_that_is_over_its_limit_unless_the_disk_itself_is_low`
- `a_new_block_that_the_trees_miss_is_repaired_on_a_crowded_disk_that_is_over_its_limit`
- `blocks_that_never_connect_take_at_most_half_of_a_disk_that_is_over_its_limit` and
  `a_node_that_took_new_blocks_over_its_limit_catches_up_and_is_within_it_once_its_archive_is_back` guard the bounds, and passed before too.

## Cost

While a node catches up without its archive, its disk grows by three blocks in each slot and not two, for half as long. The new ones cannot move until the gap has closed. So if the
archive comes back first, the node can stay over its limit until then. At first it also fetched one block at a time, which was bug 177. A hostile leader can double what a disk holds over its limit, or quadruple it if the client awaits its blocks, until the root passes its blocks.

## What is left

A node whose archive keeps it within its limit, and whose gap takes longer to close than new blocks take to fill half of that, still refuses new blocks until it has caught up.
It cannot both store them and keep the limit (P73), and it is not ready meanwhile if a root has been named. With an archive that takes between one and two blocks in a slot's time it refuses some of them.

## Failed tries

Counting a block as new only if the trees had fed its own slot left a block that they missed unrepaired. Counting every slot that was not yet missing let the end of the gap take
the room of the first new block. Taking every new block while the disk has space was not built: a node that is far behind would fill its disk with blocks that no archive can free.
