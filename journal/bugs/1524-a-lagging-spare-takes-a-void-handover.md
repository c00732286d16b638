# Bug 1524: a lagging spare takes a void handover (open)

- **Found by** an independent test of the fixes of signing.
- **Seen:** As in bug 1520, but the spare's signer had been down for two terms. The spare became the validator unasked, and the peer got a proof. This did not happen before the fix of bug 1346.
- **Cause:** A host ignores its signer's report only for the term right after the one that it knows.
- **Fix:** None yet.
- **Test:** `just bugs -k 1524` is expected to fail.
