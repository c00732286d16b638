# Bug 1139: the archiver removed the only whole copy of a restored fork

- **Found by:** a review of the archiver.
- **How it showed:** A fork was readable after a recovery, and damaged once the node had moved its segments.
- **Cause:** The original had pruned the fork, so the segment's object had holes, and the record of the prune was lost. The archiver trusted that object, and removed the backup's file.
- **Failed try:** Having the archiver store such a file anew caused bug 1251, since a file that has lost frames passes for sound. It was undone.
- **Fix:** The recovery decides, since it has just completed the file from the object, and so knows that the file lacks nothing. If the two differ in the pages of a readable fork,
  it records the object as not sound. The archiver is unchanged.
- **Test:** `a_fork_that_only_the_backup_has_whole_stays_readable_when_its_segment_moves_again`, which was expected to fail before.
- **Cost:** A call to the archive for each set of a fork that is in both places, and a second object for such a segment.
