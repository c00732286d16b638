# Bug 838: a refused migration left its copy

- **Found by:** an independent test of upgrades.
- **How it showed:** 7.3 MB stayed in a folder of 8.7 MB that was called unchanged.
- **Cause:** Only a full disk or a damaged copy removed the copy.
- **Fix:** Most checks come before any write. Every later refusal removes the copy; a failing drive or archive keeps it.
- **Test:** `damage_that_would_lose_something_is_refused_and_changes_nothing`
- **Cost:** The next try begins anew, and uploaded objects stay in the archive.
