# Bug 1207: a read-only signing key stopped a handover

- **Found by** an independent test of the fix of bug 1078.
- **Seen:** A first host could not hand over.
- **Cause:** That fix put the directory of terms beside the signing key.
- **Fix:** It is beside `key_file` again.
- **Test:** `just bugs -k 1207`, seen to fail without the fix.
- **Cost:** None.
