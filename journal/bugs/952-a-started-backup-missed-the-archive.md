# Bug 952: a backup that had been started never got the later blocks in its archive

- **Found by:** an independent test of the operator's tools.
- **How it showed:** 170 of 222 archived final blocks stayed unavailable, while `identity` alone gave all.
- **Cause:** The backup's first write parted it from the archive's line, of which no blocks were taken.
- **Fix:** They are [copied in](../recovering-a-folder.md).
- **Test:** `a_backup_that_was_started_gets_the_blocks_that_moved_after_it_was_made`
- **Cost:** Those blocks are in the archive twice.
