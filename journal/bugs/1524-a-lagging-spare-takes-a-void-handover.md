# Bug 1524: a lagging spare takes a void handover

- **Found by** an independent test of the fixes of signing.
- **Seen:** As in bug 1520, but the spare's signer had been down for two terms. The spare became the validator unasked, and the peer got a proof. This did not happen before the fix of bug 1346.
- **Cause:** A host ignores its signer's report only for the term right after the one that it knows.
- **Fix:** A handover only ends the record's power to fence, and puts no term in it. [Bug 1520](1520-a-signer-completes-a-void-handover.md) has the cost, and [bug 1432](1432-a-term-that-was-only-heard-of-is-granted.md) is what is left.
- **Test:** `just bugs -k 1524`, and `a_signer_does_not_finish_an_interrupted_handover_unasked`.
