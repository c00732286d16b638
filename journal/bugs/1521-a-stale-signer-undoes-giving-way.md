# Bug 1521: a stale signer undoes giving way (open)

- **Found by** an independent test of the fixes of signing.
- **Seen:** A spare with a signer was down while a host that signs by itself was forced. It came back, heard its successor and stood by. After a restart, with no path between the hosts, it signed again, and the peer got a proof.
- **Cause:** Having heard a later term is recorded as the same doubt as a restored record, and a signer's report of the earlier term clears that.
- **Fix:** None yet.
- **Test:** `just bugs -k 1521` is expected to fail.
