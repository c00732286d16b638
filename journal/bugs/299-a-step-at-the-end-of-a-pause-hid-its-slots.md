# 299. A forward step at the end of a pause left its slots untold

## How it showed

An independent tester of the fix of [bug 278](278-a-step-during-a-pause-leaves-slots-unreported.md) found it on real processes. In a halted chain, a node was paused for 12 s, and its clock stepped by 20 s or a day just before the end. It told none of the pause's 29 slots, 2 times of 2 (P26, P52).

## Cause

A step that was noticed late was taken to have come when the pause began.

## Fix

After a forward step, all that the old clock had due when the step was noticed is reported, since it is due by both. The new clock still looks back over the pause, but for at most 60 s if the step is longer than that. The fix of bug 278 had lost that bound.

## Tests

`a_forward_step_at_the_end_of_a_long_pause_hides_none_of_its_slots_and_brings_no_flood` fails without the fix. The test of bug 278 allows the reports that this adds.

## Cost

A pause with a forward step in it is reported by both clocks.

## Failed tries

None.

## Review

An independent tester reran the case at `1ef9e49`, and the slots of the pause were told. It found the allowance in the test of bug 278 too wide for short steps, and it was narrowed as the tester proposed.
