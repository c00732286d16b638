# 196. A disk that filled below the limit was never freed

## How it showed

An independent tester of the operator's tools found it on real processes, at `d1fd3b9`.
The limit was 70% of the disk, and another file took 25%. The disk filled with rooted blocks, none moved to the working archive, and the root stood still for good.

## Cause

It is [bug 137](137-small-blocks-used-up-the-inodes.md) for bytes. Blocks moved below the limit only for want of inodes.

## Fix

They also move while the disk has less free than both a fifth of its size and forty of the largest blocks. In the tester's trial the node now stays ready.

## Tests

`blocks_move_below_the_limit_before_other_files_have_filled_the_disk` fails without the fix.

## Cost

On a disk that something else keeps that full, only the root and the blocks above it stay local.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `49b922f`, and found no fault in it.
