# 112. A start on a torn backup says `voided` of final blocks (open)

## How it showed

In a fault trial whose validators change, a node was copied while it ran, one entry after another, and later started on that copy. Its replay said `voided` of two
rightly signed blocks that were final. No client had erred. Both completed again 20 ms later, when the node was given the epochs, so no bytes were lost.
The build of `cfd07c8` says the same.

## Cause

`epochs` and `epoch-list` had been copied before two epochs were added, and `blocks` after their leaders' blocks had come. A start judges the forks by the epochs on its disk,
and takes the last open one to run on. That is the guess which the fix of [bug 7](07-past-epochs-deleted-right-blocks.md) took out of `AddEpoch`.

## Fix

None yet. A start must void such a block if the validator file was corrected, and does not note whether it was.

## Tests

`a_start_on_a_copy_whose_epochs_are_older_than_its_blocks_voids_no_rightly_signed_block` is expected to fail.

## Cost

None.

## Failed tries

None.
