# 159. `Publish` waited without limit for a disk that hung

## How it showed

An independent tester of the core suspected it from reading, and a test in virtual time showed it. The disk recorded the slot, and then hung. The block was sent, and its publisher heard nothing more.

## Cause

The node looked once, 2.5 s after the slot's end, whether the block was stored. It took a write that was under way for one that would end.

## Fix

It goes on looking, and after 10 s more the block fails as `NotStored`, which says that peers may have it. Time in which the node was paused does not count.

## Tests

`a_publisher_gets_an_end_although_the_disk_hangs_after_the_slot_is_recorded` fails without the fix. It also checks that a shorter hang fails nothing.

## Cost

If the disk comes back later, the block completes although its `Publish` has failed, as it can after any `NotStored`.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `c98a642`, and found no fault.
