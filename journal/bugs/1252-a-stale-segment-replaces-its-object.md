# Bug 1252: a stale segment replaces its sound object

- **Found by** an independent test of the fix of bug 1140, which had caused it.
- **Seen:** A backup that had been copied over an earlier one was restored. Three final blocks then gave `DATA_LOSS` until a later `kestrel recover`.
- **Cause:** The backup still had the earlier one's last segment. Its reserve made that longer than its object, so it was archived anew.
- **Fix:** A leftover segment replaces a sound object only if that is a stand-in.
- **Cost:** Bug 1139 is open again.
- **Test:** `just bugs -k 1252`, seen to fail without the fix.
