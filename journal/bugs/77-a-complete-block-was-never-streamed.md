# 77. After one failed sync of a folder, a complete block was never streamed

## How it showed

The sync of a directory failed once while a block of two sets arrived. The block completed, and `StreamBytes` never gave it.

## Cause

The store syncs a new file's name early, with its first set. When that failed it kept the set, and reported the write as failed. The block's own sync
then succeeded, so the set was never written again, and the stream gives only sets whose writes succeeded.

## Fix

The early sync only saves time, so its failure no longer fails the set. The block's sync repeats it, and fails the block if it fails again.

## Tests

`a_block_is_acknowledged_only_if_each_of_its_sets_was`.

## Cost

None.

## Failed tries

None.

## Review

An independent review read the fix, and found nothing: the directory stays marked as unsynced until a sync of it succeeds, and no block is confirmed before that.
