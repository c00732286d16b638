# 84. Both copies of the record of moves were torn

## How it showed

In a random search of the store, two writes of `archive/before` failed, some time apart. The store then did not open: the file was "damaged beyond repair".

## Cause

The two copies are overwritten in turn, and always in the same order. After a failed write had torn the second, the next save began with the only sound one.

## Fix

A save reads both copies, and writes a damaged one first.

## Tests

`two_failed_writes_do_not_tear_both_copies_of_the_record_of_the_moves`.

## Cost

Two reads of a page for each save of the record.

## Failed tries

None.

## Review

An independent review read the fix, and found nothing.
