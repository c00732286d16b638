# Bug 1344: the check passed an archive that the node refuses

- **Found by:** an independent test of the operator's tools.
- **How it showed:** A copy without `identity` had no flaws. The node then refused it, and moved no more blocks.
- **Cause:** The check asked whether the archive is the folder's own only after an object had failed.
- **Fix:** It asks first.
- **Test:** `an_archive_that_the_node_would_refuse_is_a_flaw_although_every_object_is_sound`, and `tools/verify_passes_a_refused_archive.py`, which failed without the fix.
- **Cost:** Two more calls to the archive.
