# 291. The capacity took just over its minute to recover

## How it showed

The independent check of the promises found it on real processes, at `591456a`. A minute after a deep overload had ended, nodes advised 70 to 80 MB/s of 80.4. The last needed 2 s more (P56).

## Cause

Six doublings of 10 s left no slack, and count from the last failed slot, which can be judged after the links have mended.

## Fix

The capacity doubles in 9 s.

## Tests

`the_capacity_is_all_back_with_seconds_of_its_minute_to_spare` fails without the fix.

## Cost

A client that follows the advice runs into a lasting limit a tenth more often.

## Failed tries

None.

## Review

An independent tester reran the saved trial `capacity` once at `b3f25b7`, and it held.
