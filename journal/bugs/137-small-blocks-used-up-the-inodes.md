# 137. Small blocks used up a disk's inodes

## How it showed

On a disk with one inode for 16 kB, which is ext4's default, blocks of 1 kB took the last inode while a quarter of the bytes were free. The node had not warned, the archiver had moved
nothing because the limit was not reached, and the root stood still for good. Found by an independent tester of the core promises, on real processes.

## Cause

The warning and the archiver went by bytes alone.

## Fix

The warning and its forecast go by inodes too. While less than a fifth of them are free, blocks move whatever the limit. With less than both a tenth and 4,096, the protocol is told that the disk is
low and has no room, so catching up waits for the archive. A file system that reports no inodes has no such limit.

## Tests

`as_inodes_run_out_blocks_move_below_the_limit_then_the_node_warns_then_it_has_no_room`. The tester's trial was run again on a tmpfs with few inodes, and the node kept up. It was not run on ext4.

## Cost

On a disk of which something else has taken four fifths of the inodes, only the root and the blocks above it stay local. The reserve held no inode, which was bug 172.

## Failed tries

None.
