# Bug 1525: a signer grants a repeated handover after a forced takeover (open)

- **Found by** an independent test of the fixes of signing.
- **Seen:** As in bug 1520, but the interrupted `take-over --from` was run again. It succeeded beside the forced host, and the peer got a proof.
- **Cause:** The signer's record knows nothing of a host that signs by itself, and grants the term that it has already without a check.
- **Fix:** None yet.
- **Test:** `just bugs -k 1525` is expected to fail.
