# Bug 702: signers on two copies of a key fenced nothing

- **Found by** a reading of the documented limits, and then shown on real processes.
- **Seen:** `take-over` succeeded, and both hosts signed.
- **Cause:** Any signer granted any higher term.
- **Fix:** A signer does not start on copied records, and fences only a validator that its record has served. See [the design](../right-to-sign.md).
- **Cost:** A signer also refuses records that were only moved to another disk, until its operator acts.
- **Test:** `a_signer_on_another_copy_of_the_key_does_not_claim_to_fence_the_validator`. The script now does what the signer's refusal asks, and then needs the takeover to be refused.
