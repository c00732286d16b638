# 177. New blocks over the limit slowed the catching up

## How it showed

The independent check of the promises found it on real processes, at `84e0ec9`.
A node was 850 blocks behind, and its archive was away for its first 2 s. It then fetched only 22 blocks a second, and reported new slots missing. It had taken 3 s before.

## Cause

The fix of bug 152 lets new blocks take a disk over its limit. They cannot move until the gap has closed, so the node never had room for more than one old block at a time.

## Fix

Half of the limit is kept for the blocks that connect. What is free of that half counts as room for old blocks, however much the new ones take.

## Tests

`new_blocks_over_the_limit_do_not_slow_the_catching_up_once_the_archive_is_back` takes two slots with the fix, and seven without. In the trial the node caught up in 3.7 s.

## Cost

While it catches up, such a disk holds up to half of the limit besides the new blocks.

## Failed tries

None.
