# 204. A burst of `AwaitBlock` for a held block was partly refused

## How it showed

An independent tester of the fix of bug 199 found it on real processes, at `49b922f`.
Of 1,000 such calls at once, about 100 were refused. That fix had caused it.

## Cause

A call counted as waiting by its name, before the node had looked for the block.

## Fix

One beyond the limit is refused only if its block is not there. In the tester's trial all are now answered.

## Tests

The last call of `calls_that_wait_do_not_hold_up_the_other_calls_of_their_connection` fails without the fix.

## Cost

None.

## Failed tries

None.

## Review

An independent tester ran the first case again at `6250f91`, and it passed.
