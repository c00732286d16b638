# 46. A node that lacked only its latest root never led

## How it showed

A restarted node had each root named before its block arrived. It got every block, and after 58 s still refused to lead.
`sim --explore` had found that with seed 96001319, and `d5610f6` had the stand-in consensus steer round such a leader.

## Cause

A node was allowed to lead only from a moment at which it lacked no root.

## Fix

It may lead once its survey has come out well, whatever roots it lacks. The stand-in consensus relies on such a leader again.

## Tests

`a_restarted_node_whose_roots_come_before_their_blocks_leads_its_next_slot`, and that seed in
`the_promises_hold_in_the_random_scenarios_that_once_failed`. The script's test of the excuse now asserts the opposite.

## Cost

None.

## Failed tries

None.

## Review

An independent review read the fix, and found no way round it. The script's inverted test is stricter, since it relies on more leaders.
`ready-without-root.patch` changed only in its context.
