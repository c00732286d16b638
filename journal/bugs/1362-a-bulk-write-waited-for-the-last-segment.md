# Bug 1362: a bulk write waited for the last segment to move

- **Found by:** [a search for races](../a-search-for-races.md), just after the fix of [bug 743](743-a-small-limit-was-not-kept.md) had let the root's segments move.
- **How it showed:** With a limit of 400 kB and no new blocks, a block that was damaged in the archive was never mended, in about one delayed run of a hundred.
- **Cause:** One set of 128 kB overfilled the last segment, and left no room for the next. Only a further write seals that segment, and no other was left to move.
- **Fix:** A bulk write does not wait if no sealed segment is in the folder, unless the disk is nearly full.
- **Cost:** Under a limit of a few sets, such a write can take room that is meant for live blocks.
- **Test:** `a_bulk_write_does_not_wait_for_a_last_segment_that_one_large_set_has_overfilled`. Under delays, `a_block_that_is_damaged_in_the_archive_…` hangs without the fix.
