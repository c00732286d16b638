# 24. `StreamBytes` silently left out blocks

## How it showed

A reader that was a little behind got one block of four, since the others had moved to the archive. A damaged or pruned block was cut short
or left out in the same way, with no error.

## Cause

A set that could not be read when its turn came was taken for one of a version that was never finished.

## Fix

The stream also follows the `complete` events. If it has not given a block's last piece, it reads the block and gives the
pieces that are lacking. If it cannot, it ends with `Error::LeftOut`, which is `RESOURCE_EXHAUSTED`. A pruned block is no
exception. A version that never completes ends no stream.

## Tests

The tests of `lost_pieces.rs`. The explorer accepts the new error only for a block that the node may have pruned or archived, or
whose slot was damaged.

## Cost

A stream now ends if a losing fork is pruned before it has been read, and its client must call again.

## Failed tries

At first the stream ended at every complete block that it had not given, unless that had begun to arrive before the stream. That ended
healthy streams, as the review shows.

## Review

An independent review found that a block which an epoch restores ended every stream that had not given it, although it could be read.
By reading, so would a block whose previous piece the stream had forgotten, or one failed read. The stream now makes up such blocks from
the store, and the exemption is gone. `a_byte_stream_gives_a_block_that_an_epoch_restores` failed before that.

A losing block is pruned only by a later root. So a hostile leader cannot end streams at will, but it does end those that have not read
its block by then. That stays, since the other choice is to leave a block out in silence.

The explorer's new check was read. It accepts the error only for a real block that was not given, and that the model does not require the
node to hold, or knows to be moved or damaged. It does not look for blocks that are left out silently, and never did.

A second review read the making up of blocks against cancelled calls and versions that share sets, and found nothing.
