# Bug 762: a recovery took the root back to genesis

- **Found by** an independent test of the tools.
- **Cause:** One absent file of the index discarded the checkpoint and the whole index.
- **Fix:** Both are kept and merged, and an adoption repeats them in the log. Rooting blocks that only an index ahead of the log knows was tried and dropped: their bytes were never in the copy.
- **Test:** `a_backup_gives_back_all_that_was_confirmed_and_more_input_never_recovers_less`
- **The script** demanded the very root of the copy, and failed because the recovery now finds two later final blocks in the archive. It now accepts a later final block too, but no earlier one.
