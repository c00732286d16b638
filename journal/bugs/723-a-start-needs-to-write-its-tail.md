# Bug 723: a start after a crash needs to write (partly open)

- **Found by:** a review of the known issues.
- **How it showed:** After a crash, one failed write or sync stopped the start.
- **Cause:** A start writes the log's tail over itself, and gave up at once. It also wrote over the tail's holes, for which a full disk has no room.
- **Fix:** It tries three times, and leaves blank pages out. **A disk that takes no writes at all still does not open if it has a tail.** Either the tail was confirmed, or a cache shows what a failed sync has lost, and reading cannot tell which. Without it the root could go back, and with it the node could report what a power cut would take. Serving only what lies before the tail needs a state that the ledger lacks, and was not tried.
- **Test:** `a_write_or_a_sync_that_fails_during_a_start_does_not_stop_it` and `a_start_does_not_fill_the_holes_in_the_tail`. `a_disk_that_takes_no_writes_opens_after_a_crash` is expected to fail.
- **Cost:** None.
