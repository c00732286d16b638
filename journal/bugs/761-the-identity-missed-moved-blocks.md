# Bug 761: the identity alone missed moved blocks

- **Found by** an independent test of the tools.
- **Cause:** That of 760; old records undid an adoption; and a run without an archive left a checkpoint.
- **Fix:** Old records keep the archive, lost segments are looked for again, and a run with nothing to read is refused.
- **Test:** `a_backup_gives_back_all_that_was_confirmed_and_more_input_never_recovers_less`. The refusal has no test of its own.
