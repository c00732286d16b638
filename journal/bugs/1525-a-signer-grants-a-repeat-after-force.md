# Bug 1525: a signer grants a repeated handover after a forced takeover

- **Found by** an independent test of the fixes of signing.
- **Seen:** As in bug 1520, but the interrupted `take-over --from` was run again. It succeeded beside the forced host, and the peer got a proof.
- **Cause:** The signer's record knows nothing of a host that signs by itself, and grants the term that it has already without a check.
- **Fix:** A handover only ends the record's power to fence, and puts no term in it. [Bug 1520](1520-a-signer-completes-a-void-handover.md) has the cost, and [bug 1432](1432-a-term-that-was-only-heard-of-is-granted.md) is what is left.
- **Test:** `just bugs -k 1525`, and `a_signer_does_not_finish_an_interrupted_handover_unasked`.
