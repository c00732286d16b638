# 103. A stalled leader did not count its open blocks

## How it showed

In a review of the fix of [bug 48](48-memory-went-over-160-mb.md), a client began six blocks at a leader whose disk had stalled, before it sent a byte of any. Each could grow to 8 MB, beside a queue of 32 MiB.

## Cause

A block that waited for its slot's record counted with the bytes that it had so far, and only its beginning was checked.

## Fix

While it is open, it counts as a largest block.

## Tests

`a_leader_whose_disk_stalls_keeps_room_for_the_blocks_that_are_still_open`.

## Cost

A leader whose disk has stalled refuses blocks, and drops its peers' sets, sooner if it streams small blocks.

## Failed tries

None.

## Review

An independent review read the fix, and found nothing. It added no test.
