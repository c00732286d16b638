# Bug 943: a record that was restored in place passed

- **Found by** an independent test of the first fix.
- **Seen:** With a read-only key, a slot was signed twice.
- **Cause:** The only record was written in place, and so kept its stamp.
- **Fix:** It becomes a new file for each slot, which costs two more syncs.
- **Test:** `a_backup_that_is_written_over_a_signers_only_record_is_known_for_a_copy`
