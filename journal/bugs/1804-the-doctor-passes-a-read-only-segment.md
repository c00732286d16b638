# Bug 1804: the doctor passes a read-only segment

- **Found by** an independent test of the fix of bug 1566, on real processes.
- **Seen:** The last segment had the mode 400. `kestrel doctor` passed, and the node started, but had a disk fault and signed nothing.
  The doctor also passed `index` or `segments` with the mode 500, after which the folder grew past its limit.
- **Cause:** `Reader::check_access` opens the segments only to read them, and makes no file in either directory.
- **Fix:** The doctor asks the system whether this user may write to both directories and to every segment.
- **Cost:** A system call for each segment.
- **Test:** `just bugs -k 1804`, which was expected to fail before.
