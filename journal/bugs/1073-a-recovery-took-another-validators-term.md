# Bug 1073: a recovery took another validator's term

- **Found by** an independent test of the operator's tools.
- **Seen:** A validator whose folder began as a copy of another's stood by after `kestrel recover`, since the other had failed over.
- **Cause:** The recovery took the term from the other copy's objects in their shared archive, and a term names no validator.
- **Fix:** It takes only the floor from another copy.
- **Test:** `just bugs -k 1073`, seen to fail without the fix.
- **Cost:** A recovery no longer tells a host of a handover that only another copy of its folder has. Its own record does.
