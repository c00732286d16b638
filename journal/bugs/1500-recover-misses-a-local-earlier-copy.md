# Bug 1500: `recover` misses an earlier copy in the folder itself (open)

- **Found by:** an independent test of the fix of bug 1137.
- **How it showed:** A node without an archive had stored a final block twice. Once the later copy was damaged, or its segment was lost, the block gave `DATA_LOSS` after `kestrel recover`, although the earlier copy was sound.
  A recovery without the checkpoint found that copy.
- **Cause:** `Stock::skipped_by` counts no segment as skipped unless one is in the archive. So neither a damaged later copy nor a lost segment starts the second pass.
- **Test:** `tools/recover_misses_a_local_earlier_copy.py`, which is expected to fail.
- **Also:** Seed 2192 of the search through backups fails in this way, after the adoption of an empty archive.
- **Failed try:** Checking the later copies whenever the recovery has an archive, or needs none, passed the script and that seed. But seeds 106 and 702 then failed: a folder lacked a file of its index. The cause was not found.
