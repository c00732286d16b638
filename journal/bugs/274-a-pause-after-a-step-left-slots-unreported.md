# 274. A pause just after a step of the clock left slots unreported

## How it showed

The developers' search found it at `0a78825`: seed 850000742 of `sim --explore`. It fails at `cfd07c8` too. A node's fast clock was set, and 0.6 s later it was paused for 4.8 s. It never reported one slot, in a chain that had halted.

## Cause

A clock that no block confirms is adopted after 2.5 s, and the slots that fell due in the last 2.5 s are then reported. A paused node adopts it later, so earlier slots counted as skipped by the step. Those wait for a root.

## Fix

That time is counted back from when the clock should have been adopted.

## Tests

`a_node_that_is_paused_just_after_its_clock_is_set_still_reports_every_slot` has that scenario, and fails without the fix.

## Cost

None.

## Failed tries

None.

## Review

An independent tester ran the case on real processes, before and at `fb5c064`, and found no flood or false report. It found the two cases that are left, which are [bug 278](278-a-step-during-a-pause-leaves-slots-unreported.md).
