# 219. SIGTERM during a start ended the process by the signal

## How it showed

An independent tester reported it, and a test showed it.
SIGTERM 21 ms after a start gave no exit code 0 (P54).

## Cause

The signals were caught only once the node had started.

## Fix

`kestrel node` catches them first. Until it serves, a signal ends it at once with 0, which is as safe as a kill, and works even if the start hangs.

## Tests

`sigterm_ends_a_start_that_hangs_with_exit_code_0` holds a real process in its start, and fails without the fix.

## Cost

A short-lived thread for each step of a start. No program can catch a signal that comes while it is still being loaded.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `f97f98a`, found no new fault in it, and found the changed tests as strict.
