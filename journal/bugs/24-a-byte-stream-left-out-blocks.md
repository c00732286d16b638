# 24. `StreamBytes` silently left out blocks

## How it showed

A reader that was a little behind got one block of four, since the others had moved to the archive. A damaged or pruned block was cut short
or left out in the same way, with no error.

## Cause

A set that could not be read when its turn came was taken for one of a version that was never finished.

## Fix

The stream also follows the `complete` events. At the first block whose last piece it has not given, it ends with `Error::LeftOut`, which
is `RESOURCE_EXHAUSTED`, whatever the reason. Only blocks that had begun to arrive before the stream are exempt. A pruned block is no
exception. A version that never completes ends no stream.

## Tests

The three tests of `lost_pieces.rs`. The explorer accepts the new error only for a block that the node may have pruned or archived, or
whose slot was damaged.

## Cost

A stream now ends if a losing fork is pruned before it has been read, and its client must call again.

## Failed tries

None.
