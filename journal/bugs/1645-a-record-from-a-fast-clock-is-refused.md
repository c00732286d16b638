# Bug 1645: after a fast clock, a signer refuses the edit that it asks for

- **Found by** an independent test of the operator's tools, on real processes. The machine's clock was not changed: the record's time of birth was set on a disk image.
- **Seen:** The present slot was written into both records, as the guide says after a wrong clock. The signer called them a copy, and asked for the same edit again.
- **Cause:** A line without a stamp counts as restored if it was written before its file was born. A file that was made under a fast clock is born in the future, and an edit in place keeps that.
  By the code, writing a new file gets round it.
- **Fix:** Such a line counts as restored only if the file's time of change differs from that of its last write. Restoring a time always makes them differ, and an edit leaves them equal.
- **Test:** `just bugs -k 1645`, which fails without the fix.
- **Cost:** None.
