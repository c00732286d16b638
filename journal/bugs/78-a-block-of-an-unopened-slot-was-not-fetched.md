# 78. A block of a live slot that was not opened was never fetched

## How it showed

A node awaited a block of the slot after the last that it had opened. Only the leader held it. The call got nothing in 20 s, although
S4 promises a fetch once the slot is live.

## Cause

Repair waits for the trees until a while after the slot's end, and a slot that is not opened never ends.

## Fix

In a slot that has not started, that wait counts from when the client asked for the block, as it already did for a named root.

## Tests

`stalled_repair::a_block_of_a_live_slot_that_is_never_opened_is_fetched_from_its_leader`.

`awaiting_a_block_vouches_neither_for_its_parent_nor_for_a_slot_still_to_come` asserted the bug, for a slot six after the open one. It now
checks both sides of S4's limit: the last live slot is fetched, and the first after it is not.

## Cost

An awaited or fetched id can put a block on disk up to 16 slots before the engine gets there.

## Failed tries

None.

## Review

An independent review read the fix for awaited and fetched blocks and their ancestors, and found nothing. It checked the changed test: S4 makes the old test's slot live, so
that test was wrong. The new one keeps the check of the parent, and has a slot on each side of the limit.
