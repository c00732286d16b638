# 223. One member that declared a slow link timed out every view

## How it showed

An independent tester of the fix of bug 182 found it on real processes, at `6250f91`.
A member without stake declared 3 Mbit/s, and never ran. With slots of 4 s, a block of 1 MB took 3.1 s and not 0.03 s, and none of 8 views was certified within 2 s. With slots of 12 s, honest leaders' `Publish` calls failed.

## Cause

That fix slowed every first wave down to the slowest declared link. It broke the promise that a minority changes nothing that others are sent.

## Fix

It is undone, and [bug 182](182-a-member-on-a-much-slower-link-is-late.md) is open again. The tester's trial now certifies every view.

## Tests

`one_member_that_declares_a_slow_link_does_not_stretch_a_first_wave` takes the place of a test that demanded the stretching.

## Cost

Bug 182.

## Failed tries

None.

## Review

An independent tester read the fix and its tests, and found no fault, but did not run it.

An independent tester ran the first case again at `27ecf93`, and it passed.
