# Bug 1522: a recovered backup passes for the original (open)

- **Found by** an independent test of the fixes of signing.
- **Seen:** As in bug 1347, but the backup was restored by `cp -r`, and `kestrel recover` was run on it. The spare started as the validator, and the peer got a proof. A start that was refused for a wrong spare key did the same.
- **Cause:** The files' times are the only sign of a copy. Whatever writes to the folder before the record of terms is opened changes them, and notes no doubt.
- **Fix:** None yet.
- **Test:** `just bugs -k 1522` is expected to fail.
