# Bug 815: two hosts got the same term

- **Found by** an independent test of keys and spares.
- **Seen:** Both stopped signing, after a handover and a later takeover through a new signer.
- **Cause:** A signer never learned its node's term.
- **Fix:** It adopts any later term when it connects.
- **Test:** `the_term_goes_on_after_the_signers_have_moved`
