# 278. A step of the clock during a pause leaves slots unreported (open)

## How it showed

An independent tester of the fix of [bug 274](274-a-pause-after-a-step-left-slots-unreported.md) found it on real processes, at `fb5c064`. It is older than that fix.
In a halted chain, a step of 2 s during a pause of 12 s left 25 to 35 slots untold. A step just before a pause of 75 s left about 130, if blocks had confirmed the old clock. All were told once roots came.

## Cause

A step is dated when the node notices it, and the slots that the old clock owed by then count as skipped by the step.

## Fix

None: it was found too late to try one. Left to try: report by the old clock up to the adoption, and count the look back from when the node last ran.

## Tests

`a_node_whose_clock_steps_while_it_is_paused_reports_the_slots_of_a_halted_chain` is expected to fail. The second case has no test.

## Cost

None.

## Failed tries

None.
