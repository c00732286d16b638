# Bug 894: a copy that was left behind still fenced

- **Found by** an independent test of the first fix.
- **Seen:** After the key had moved, a spare's signer on the old copy granted a takeover, and both hosts signed.
- **Cause:** A record that had once served the validator counted as its record for ever.
- **Fix:** Partial. The record refuses if the spare has seen a block of the validator that it does not know of. [The rest is open](../right-to-sign.md#what-is-left).
- **Test:** `a_copy_of_the_key_that_has_missed_one_of_the_validators_blocks_does_not_claim_to_fence_it`. Its script takes over before any such block.
