# 179. An unused record of moves was never mended

## How it showed

An independent tester of the fix of bug 174 found it on real processes, at `dc5bd0c`.
An unused `archive/before` was cut to nothing, and the disk later filled. An archive could not free it, and the next start was refused.

## Cause

The ruined record counted as empty, but no longer held the room for a real one.

## Fix

A start gives an unused record its two pages again.

## Tests

`an_unused_record_that_was_cut_short_gets_its_room_back_before_the_disk_fills` fails without the fix.

## Cost

None.

## Failed tries

None.
