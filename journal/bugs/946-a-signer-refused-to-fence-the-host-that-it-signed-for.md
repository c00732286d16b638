# Bug 946: a signer refused to fence the host that it signed for

- **Found by** an independent test of the first fix.
- **Seen:** After an upgrade.
- **Cause:** It noted whom it served only when it connected.
- **Fix:** Signing a slot notes that too.
- **Test:** `a_record_on_which_the_validator_has_been_signed_for_can_fence_it`
