# Bug 1527: a lost record undoes giving way (open)

- **Found by** an independent test of the fixes of signing, from their author's lead.
- **Seen:** As in bug 1521, but the spare had lost its directory of terms. It signed again, and the peer got a proof.
- **Cause:** The data folder has only the doubt, and not that the host has given way, so the signer's report clears it.
- **Fix:** None yet.
- **Test:** `just bugs -k 1527` is expected to fail.
