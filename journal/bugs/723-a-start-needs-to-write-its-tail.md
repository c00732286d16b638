# Bug 723: a start after a crash needs to write (the rest is a limit)

- **Found by:** a review of the known issues.
- **How it showed:** After a crash, one failed write or sync stopped the start.
- **Cause:** A start writes the log's tail over itself, and gave up at once. It also wrote over the tail's holes, for which a full disk has no room.
- **Fix:** It tries three times, and leaves blank pages out. **A disk that takes no writes at all still does not open if it has a tail.** Either the tail was confirmed, or a cache shows what a failed sync has lost, and reading cannot tell which. Without it the root could go back, and with it the node could report what a power cut would take. Serving only what lies before the tail needs a state that the ledger lacks, and was not tried.
- **Test:** `a_write_or_a_sync_that_fails_during_a_start_does_not_stop_it` and `a_start_does_not_fill_the_holes_in_the_tail`. `after_a_crash_a_disk_that_takes_no_writes_is_refused_and_its_folder_opens_whole_on_a_sound_one` has the limit.
- **Cost:** None.

## Read-only mounts

A mount that is read-only now opens with a tail, if its files are read with direct I/O and a sync succeeds. No page cache can then have shown what is not durable.
`a_read_only_mount_opens_after_a_crash_if_it_has_no_cache_and_syncs` and `store/read_only_after_a_crash.py` show that. A page of the tail that has lost one copy then waits for the scrub.

## The limit

A disk whose writes and syncs fail still does not open. A kill just before a commit's sync and one just after its confirmation leave the same bytes to read. In the first case the
tail must not be reported, and in the second it must. Only a sync of `head` before each confirmation would tell them apart. That would add a sync to every block and root, for a
node that could then neither vote nor follow, so it was not built. Copy the folder to a sound disk, where it opens.
