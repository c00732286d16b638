# 238. Two signers tripped over the lock of their shared record

## How it showed

An independent tester of the clients found it on real processes, at `8100249`.
While one signer worked, 2 of 60 second signers exited with "another signer is using this record". The first refused 13 slots for the same reason. No slot was signed twice.

## Cause

The shared record is locked for a few syncs at a time, and a signer tried that lock only once.

## Fix

A signer tries for up to 2 s.

## Tests

`a_signer_waits_for_another_that_is_writing_the_shared_record` fails without the fix.

## Cost

A second signer that is given the first one's own record is refused after 2 s, and not at once. One that is frozen while it writes still keeps the other out, as it must: it may yet write.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `80af9fd`, attacked the fix, and found no fault. It found the changed tests as strict as before.
