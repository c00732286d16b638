# Bug 1235: an import dropped the leaders of skipped slots

- **Found by:** a tester, in the fix of bug 1076.
- **How it showed:** After the recovery of a started backup, a proof stayed unconfirmed although its slot had been opened under that signer.
- **Cause:** A recovery took another copy's note only beside a proof or a witness.
- **Fix:** It keeps every note that no root has made needless.
- **Test:** `a_backup_that_was_started_learns_who_led_the_skipped_slots`, which failed without the fix, and `wire/import_drops_leaders_of_skipped_slots.py`.
- **Cost:** An entry of the index for each such slot, as the original had.
