# 228. The ration of sets held a returning node back

## How it showed

With the coding 4:4, a node that had been cut off had 134 of 201 blocks after 100 s, where it used to have all in 5 s.
Found by an independent tester of the fix of bug 187, on real processes.

## Cause

The fix of [bug 187](187-versions-whose-witnesses-were-far-apart-never-met.md) charged each set of a jumped slot to the ration of gaps, whatever its size.

## Fix

That fix is undone, and the charge with it.

## Tests

`ancestors_of_many_small_sets_are_not_held_back_by_the_ration_of_gaps`. It has the scenario of the test of that charge, which it replaces, and demands the opposite.

## Cost

Bug 187 is open again.

## Failed tries

None.

## Review

An independent tester ran the first case again at `27ecf93`, and it passed.
