# 185. An unused record of moves that was cut short kept a full disk full

## How it showed

An independent tester of the fix of bug 179 found it on real processes, at `d1fd3b9`.
The disk was full before the start that should have mended `archive/before`. No block could move, and the next start was refused.

## Cause

The mending needed room. The archiver does without a record that is absent, but not without one that it cannot write.

## Fix

A start removes an unused record that has lost a copy, and then tries to make it anew. The tester's two trials now pass.

## Tests

`an_unused_record_that_is_cut_short_does_not_keep_a_disk_full_that_has_filled_already` fails without the fix.

## Cost

None.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `49b922f`, and found no fault in it.
