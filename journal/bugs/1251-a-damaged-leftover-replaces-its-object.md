# Bug 1251: a damaged leftover replaces its sound object

- **Found by** an independent test of the fix of bug 1139, which had caused it.
- **Seen:** A kill left a moved segment in the folder, and the file then lost its end. After a restart, twelve final blocks gave `DATA_LOSS` until `kestrel recover`.
- **Cause:** A file that has lost frames passes for sound. It was archived anew because a block above the root had bytes in it.
- **Fix:** A leftover segment replaces a sound object only if that is a stand-in.
- **Cost:** Bug 1139 is open again.
- **Test:** `just bugs -k 1251`, seen to fail without the fix.
