# Bug 1235: an import drops the leaders of skipped slots (open)

- **Found by:** a tester, in the fix of bug 1076.
- **How it showed:** After the recovery of a started backup, a proof stayed unconfirmed although its slot had been opened under that signer.
- **Cause:** A recovery takes another copy's note only beside a proof or a witness.
- **Fix:** There was no time for one. It should keep every note that no root has made needless.
- **Test:** `wire/import_drops_leaders_of_skipped_slots.py` is expected to fail.
- **Cost:** None.
