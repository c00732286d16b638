# Bug 734: nothing bounds unconnected blocks during an outage (open)

- **Found by:** a review of the known issues.
- **How it showed:** While the archive is down and no root prunes them, a leader's blocks on an unknown parent take a node over its limit.
- **Cause:** The limit refuses no live write.
- **Fix:** None was tried. A node that has missed one block sees the same, and must keep up during an outage. A fix would have to drop only blocks that nobody awaits, and fetch them again once they are named. A disk that fills in this way does now [free itself](../the-way-out-of-a-full-disk.md).
- **Test:** `blocks_that_never_connect_stay_within_the_limit_while_the_archive_is_down` is expected to fail.
- **Cost:** None.
