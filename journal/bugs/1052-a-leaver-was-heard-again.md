# 1052. A restarted transport heard a removed validator for another minute

## How it showed

An independent tester of the fix of bug 821 found it, on real processes. After a restart, a transport delivered the votes of a validator that had left seven epochs before.

## Cause

A slot that was skipped is dated by the next opening. So the 60 s counted from the new process's first opening.

## Fix

If the lowest slot that a process has opened is more than 16 after the validator left, the leaving is long past. A full node already judged so by its root.

## Tests

`a_node_that_starts_long_after_a_validator_has_left_does_not_hear_it` failed before the fix. The script is `clients/removed_validator_is_heard_again.py`.

## Cost

A transport that restarts within the 60 s, and more than 16 slots on, ends them early. It has no record from which to tell the time.
Until its first opening it does not know where the chain is, and hears the members of every epoch that it has.

## What was left as it is

With `--dead-lane`, the script also shows a leaver that is heard for as long as a stuck lane opens new rounds of a height from before it left. That is rule D9.
The validator is a member in those slots, and the lane's quorum may need its votes. A limit would halt such a lane for good.
