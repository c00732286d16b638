# 11. A block was voided while it was being mended

## How it showed

A damaged block was fetched again, and an epoch voided it while the new copy waited for the disk. The root could then never pass it,
or the block was rooted and stayed hidden. Either way the node reported a disk fault.

## Cause

The result of the copy's write put the block back among the forks, although its removal was already queued behind that write.

## Fix

The result of a block's write is ignored while the block is being voided.

## Tests

`a_block_that_is_voided_while_it_is_being_mended_can_still_be_rooted` and
`a_block_that_is_voided_while_it_is_being_mended_and_is_then_rooted_is_not_hidden_for_ever`.

## Cost

None.

## Failed tries

None.

## Review

An independent review read the fix together with the later setting aside and restoring of blocks, and found no way round it. Its two tests only lost their marks.
