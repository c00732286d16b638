# Bug 1520: a signer completes a void handover (open)

- **Found by** an independent test of the fixes of signing.
- **Seen:** A spare died during `take-over --from`, and then stood by, like the old host. A third host, which signs by itself, was forced. The spare became the validator unasked once its signer connected, and the peer got a proof.
  If the third host shares the signer, its plain `take-over` is refused instead. Neither happened before the fix of bug 1346.
- **Cause:** The old host's signer records the successor's term at once, and the successor takes its signer's report of that for a grant.
- **Fix:** None yet.
- **Test:** `just bugs -k 1520` is expected to fail.
