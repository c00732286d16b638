# Bug 1136: what a later index knew did not reach the log

- **Found by:** the search through restored backups, at seeds 1022, 1071, 1411 and 1691.
- **How it showed:** A root or a proof was there after one recovery, and gone after a second without the index.
- **Cause:** In a copy of a running node the index can be ahead of the log. A recovery wrote to the log only after a loss.
- **Fix:** It also does so when the index has added anything.
- **Test:** `the_log_is_told_what_only_a_later_index_knew`. Its seeds failed without the fix.
- **Cost:** One more segment after such a recovery.
