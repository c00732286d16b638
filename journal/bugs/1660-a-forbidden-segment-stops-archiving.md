# Bug 1660: a segment that cannot be opened stops all archiving (open)

- **Found by:** a probe of the store, after [bug 1566](1566-the-doctor-misses-forbidden-files.md). It was not run on real processes.
- **How it shows:** If the node may not open one sealed segment, no segment moves, and the folder grows past its limit. Each step of the archiver fails with the file's name. Nothing is lost.
- **Cause:** The count of the folder's bytes opens each file, and fails with that one. Behind that, segments move in order, and the log records only the number before which all have moved.
- **Fix:** None was built. Leaving the file out of the count would move only the segments before it. To pass it, the log would have to say that a segment has moved of which the archive has nothing.
  Backups rely on that record, and could not copy the file either, so a stall that `chmod` ends would become a loss. `kestrel doctor` names the file.
- **Test:** `a_segment_that_may_not_be_opened_holds_up_no_later_one` is expected to fail.
