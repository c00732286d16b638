# Bug 804: adopt and recover each demanded the other

- **Found by** an independent test of the tools.
- **Cause:** Adopting had to open the folder.
- **Fix:** Adopting is a recovery that accepts any archive.
- **Test:** `a_backup_gives_back_all_that_was_confirmed_and_more_input_never_recovers_less`
