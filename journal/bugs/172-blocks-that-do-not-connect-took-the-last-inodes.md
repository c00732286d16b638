# 172. Blocks that do not connect took the last inodes

## How it showed

A node with a working archive and blocks of 1 kB had about 350 free inodes, since other files had taken the rest. It was stopped for 700 blocks. It then fetched later blocks before the next final one, and
330 that did not connect took every inode. The root stood still with 26 MB free, also after a restart. With 2,000 or more free inodes it caught up. Found by an independent tester of the fix of bug 137,
on real processes.

## Cause

The share of blocks that do not connect is counted in bytes alone, and the reserve lent the next finalized block bytes but no inode.

## Fix

The reserve also holds eight empty files. A write that may take from the reserve removes one with each try, since the disk does not say whether it lacks bytes or inodes. Every other block is refused until they
have been made again, so an inode that the archiver frees goes to the next finalized block.

## Tests

`the_next_finalized_block_is_stored_although_later_ones_have_taken_the_last_inodes`. The tester's trial was run again on a tmpfs of a busy machine.
With the fix the node caught up in five runs of five, three of them after a disk fault. Without it, it stuck in only one of four, so that alone is weak evidence. It was not run on ext4.

## Cost

Eight inodes, and one more sync of the folder whenever the reserve grows. Blocks that do not connect can still take all the other inodes, so such a node has a disk fault while it catches up. Without an archive
the eight are soon spent. A folder that comes without them to a disk that has no inode needs some freed, once.

## Failed tries

None.
