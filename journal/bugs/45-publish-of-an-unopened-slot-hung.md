# 45. `Publish` of a listed slot that had not been opened never returned

## How it showed

With slots that follow consensus and listed leaders, the call had no answer in an hour of virtual time.

## Cause

The node asked whether it knew the slot's leader, and not whether the slot had been opened. An unopened slot has no deadline.

## Fix

The call is refused with `FAILED_PRECONDITION` unless the slot has been opened, as the .proto says.

## Tests

`a_listed_leader_is_refused_a_slot_that_has_not_been_opened`. The explorer's model now expects this refusal where it expected
`TooEarly`.

## Cost

A listed leader cannot hand over its block before it opens the slot.

## Failed tries

None.

## Review

An independent review read the fix, and found nothing. It checked the change of the explorer's model: the condition is the same, and
`TooEarly` is no longer accepted if slots follow consensus.
