# Bug 1139: the archiver removed the only whole copy of a restored fork (open)

- **Found by:** a review of the archiver.
- **How it showed:** A fork was readable after a recovery, and damaged once the node had moved its segments.
- **Cause:** The original had pruned the fork, so the segment's object had holes, and the record of the prune was lost. The archiver trusted that object, and removed the backup's file.
- **Fix:** Archiving such a file anew caused bug 1251, since a file that has lost frames passes for sound. It was undone.
- **Test:** `a_fork_that_only_the_backup_has_whole_stays_readable_when_its_segment_moves_again` is expected to fail.
- **Cost:** None.
