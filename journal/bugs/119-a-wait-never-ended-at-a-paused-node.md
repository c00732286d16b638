# 119. `--wait` never ended at a paused node

## How it showed

An independent tester of the clients found it on real processes, at `b8901cb`.
With the node stopped by SIGSTOP, `status --wait 2`, `get --wait 2` and `set-root --wait 2` were all still running after 40 s.

## Cause

The commands looked at the time only between calls, and the client has no timeouts.

## Fix

Each call is given until the wait ends, and at least 5 s, so that `--wait 0` still asks once. The command then exits with 1. Each part of a block counts as a call, so a slow read is not cut short.

## Tests

`a_commands_wait_ends_although_its_node_is_paused` hangs without the fix.

## Cost

A command with `--wait` gives up a node that takes longer than both over one answer. `set-root` always has a wait, and its call may still take effect afterwards, which the error says.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `7680d06`, attacked the fix, and found no fault.
