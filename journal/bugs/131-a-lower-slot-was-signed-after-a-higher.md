# 131. A node signed a lower slot after a higher one

## How it showed

An independent tester of the core found it on real processes, with slots that follow consensus. A `Publish` of slot 5 was slow with its bytes. Slot 7 was published meanwhile, and then slot 5 succeeded too.

## Cause

The rule that slots must rise was checked only when a block was begun.

## Fix

When the signer is asked for a slot, every lower block of which nothing is signed is given up. A later slot waits for the first set of a finished block, so only unfinished
ones give way. First signatures therefore rise. A block that is partly signed goes on, and may be finished after a later one. An engine that wants it stopped cancels the call.

## Tests

`a_block_that_is_still_open_is_given_up_when_a_later_slot_is_signed_unless_it_was_signed_first` and `whole_blocks_are_signed_in_the_order_of_their_slots_whichever_is_recorded_first` fail without the fix.

## Cost

An engine must hand over the first sets of its blocks in the order of their slots. A later block may wait for the disk to record an earlier slot.

## Failed tries

The first try gave up every unfinished block, even if partly signed. It was dropped since the `finish` of a streamed block can race with the first set of the next.

## Review

An independent tester attacked the fix on real processes at `c98a642`, and found no fault.
