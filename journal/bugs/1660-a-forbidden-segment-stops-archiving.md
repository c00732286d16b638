# Bug 1660: a segment that could not be opened stopped all archiving

- **Found by:** a probe of the store, after [bug 1566](1566-the-doctor-misses-forbidden-files.md).
- **How it showed:** If the node might not open one sealed segment, no segment moved, and the folder grew past its limit. Nothing was lost.
- **Cause:** The count of the folder's bytes opens each file, and failed with that one. Behind that, segments move in order, and the log records only the number before which all have moved.
- **Fix:** The archiver passes such a segment, which becomes a leftover that has no object yet. Its file stays, is tried every 2 s, and moves once it may be opened. Meanwhile it counts as much as the largest other segment.
  A recovery already takes a file for what it is, whatever the record says.
- **The earlier objection** was that backups rely on that record. But the slot that an operator sees, `archived_before`, does not pass the segment's blocks until it has moved, and a backup could not copy the file before either.
- **Tests:** `a_segment_that_may_not_be_opened_holds_up_no_later_one`, and `such_a_segment_stays_in_the_folder_and_moves_once_it_may_be_opened`, which also restarts and recovers in between. It was not run on real processes.
- **Cost:** The node no longer reports a fault of its archive for it. `kestrel doctor` names the file.
