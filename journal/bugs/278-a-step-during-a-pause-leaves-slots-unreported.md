# 278. A step of the clock during a pause left slots unreported

## How it showed

An independent tester of the fix of [bug 274](274-a-pause-after-a-step-left-slots-unreported.md) found it on real processes, at `fb5c064`. It is older than that fix.
In a halted chain, a step of 2 s during a pause of 12 s left 25 to 35 slots untold. A step just before a pause of 75 s left about 130, if blocks had confirmed the old clock. All were told once roots came.

## Cause

A step is dated when the node notices it, and the slots that the old clock owed by then count as skipped by the step.

## Fix

The old clock now reports all that fell due while blocks confirmed it, before the new one is adopted. And the new one looks back at least to when the first report that is still owed fell due.

## Tests

These fail without the fix:

- `a_node_whose_clock_steps_while_it_is_paused_reports_the_slots_of_a_halted_chain`
- `a_long_pause_around_a_step_leaves_untold_only_what_the_step_skipped`, for ten steps, before the pause and in it

Both cases were run again on real processes. Each node now tells what one that is not paused does: all slots, but for those that a forward step skips, which wait for a root.

## Cost

A node whose clock becomes wrong in a pause reports the slots of that pause by the wrong clock, as it would have while running.

## Failed tries

None.

## Review

An independent tester ran 94 pauses and 78 steps in a moving chain at `cccee4d`, and nothing was left untold. In a halted one it found [bug 299](299-a-step-at-the-end-of-a-pause-hid-its-slots.md).
