# 148. Blocks that do not connect passed their share of the limit by one set

## How it showed

The independent check of the promises found it on real processes, at `b8901cb`.
With a limit of 2,000,000 bytes, awaited blocks on a parent that never came took 1,503,232, where three quarters are promised.

## Cause

A set was stored if the bytes before it were within the share. Repair must decide before it knows a set's size, and if the store then refused the set, it would be fetched for ever.

## Fix

A set is stored only if it fits the share. Repair asks only if the largest would fit, so it is never the more generous of the two. The first set is let in whatever its size.

## Tests

`loose_blocks_do_not_pass_half_of_the_limit_even_by_one_set` has only lost its mark. Three tests of `joining.rs` had pinned the block too many, and now want 75, 5, and 15 or 5, where they wanted 76, 6, and 16 or 6.

## Cost

Repair leaves up to one set of the share unused.

## Failed tries

Counting the largest set against every share was simpler. But under a small limit it refused blocks that fitted, and a leader's own too, and four tests failed.

## Review

An independent tester attacked the fix on real processes at `49b922f`. The first case now takes 1,437,696 bytes, and the changed tests are stricter. Under limits of 60 to 200 kB a wiped node caught up in 10 to 23 s, against 2 to 4 s before. From 400 kB on there was no such change.
