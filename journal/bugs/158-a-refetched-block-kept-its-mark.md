# 158. A block that was fetched again was still marked as set aside

## How it showed

An independent tester of the core suspected it from reading, and a test in virtual time showed it. An epoch sets a block aside. The block is then removed, or a restart finds it lost. A later epoch allows it,
and it is fetched and completed again. The store still listed it as set aside, so a replay would call it voided, and the next start would hide it until it was restored.

## Cause

The node had a mark erased only for a block that it held as set aside. It did not know of a mark that had outlived its block.

## Fix

The node remembers such marks, from the store's log at a start and from its own voiding, and has one erased when its block completes. [Bug 198](198-a-block-was-told-complete-before-its-mark-was-erased.md) has since moved that into the store.

## Tests

`a_block_that_was_set_aside_and_lost_has_no_mark_once_it_is_fetched_again` fails without the fix. It covers both losses across a restart. No test covers a removal without a restart.

## Cost

One more write for such a block, and at most 4,096 ids in memory.

## Failed tries

None.

## Review

An independent tester read the fix, and found no fault. Neither the bug nor the fix has been shown on real processes.
