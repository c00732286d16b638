# Bug 760: recovering a live backup gave up archived blocks

- **Found by** an independent test of the tools.
- **Cause:** Only the segment after the last move was looked for in the archive.
- **Fix:** Every segment is looked for, a partial file is completed from its object, and the log goes on in the archive. That costs more reads of the archive.
- **Test:** `a_backup_gives_back_all_that_was_confirmed_and_more_input_never_recovers_less`
