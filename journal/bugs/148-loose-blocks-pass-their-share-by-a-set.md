# 148. Blocks that do not connect pass their share of the limit by one set (open)

## How it showed

The independent check of the promises found it on real processes, at `b8901cb`.
With a limit of 2,000,000 bytes, awaited blocks on a parent that never came took 1,503,232, where three quarters are promised.

## Cause

A set is stored if the bytes before it are within the share. Repair must decide before it knows a set's size, and if the store then refused the set, it would be fetched for ever.

## Fix

None yet. Left to try: have both keep room for the largest set, unless nothing is loose. Two tests count the blocks that are stored today, and would have to be replaced.

## Tests

`loose_blocks_do_not_pass_half_of_the_limit_even_by_one_set` is expected to fail.

## Cost

None.

## Failed tries

None was built.
