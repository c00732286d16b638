# 172. Blocks that do not connect took the last inodes

Open.

## How it showed

A node with a working archive and blocks of 1 kB had about 350 free inodes, since other files had taken the rest. It was stopped for 700 blocks. It then fetched later blocks before the next final one, and
330 that did not connect took every inode. The root stood still with 26 MB free, also after a restart. With 2,000 or more free inodes it caught up. Found by an independent tester of the fix of bug 137,
on real processes.

## Cause

The share of blocks that do not connect is counted in bytes alone, and the reserve lends the next finalized block bytes but no inode.

## Fix

None yet, for lack of time. One to try: the reserve also holds a few empty files. `Reserve::spend_on` removes one with each step, and `Reserve::refill` makes them again before any other write.
Until then, free some inodes outside the data folder.

## Tests

`the_next_finalized_block_is_stored_although_later_ones_have_taken_the_last_inodes`, which is expected to fail.

## Failed tries

None.
