# Bug 1431: a failed takeover had succeeded

- **Found by** a review of the takeover's code.
- **Seen:** On a full disk, `take_over` said only that the node could not write, although that had become the validator. Its operator might then force another host.
- **Cause:** A term has effect before it is saved.
- **Fix:** Such a failure is `TakeoverError::Unsaved`, which says so. Standing by again was rejected, since the old host has stopped by then, and the validator could not even vote.
- **Test:** `a_takeover_that_cannot_be_saved_says_that_the_node_is_the_validator_all_the_same`, seen to fail without the fix.
- **Cost:** The library gives that error in place of `Error::DiskFault`. The gRPC code is still `UNAVAILABLE`.
