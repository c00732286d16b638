# Bug 1344: the check passes an archive that the node refuses (open)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** A copy without `identity` had no flaws. The node then refused it, and moved no more blocks.
- **Cause:** The check asks whether the archive is the folder's own only after an object has failed.
- **Fix:** None yet.
- **Test:** `tools/verify_passes_a_refused_archive.py` is expected to fail.
