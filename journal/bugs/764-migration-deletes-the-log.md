# Bug 764: a migration deleted a whole log

- **Found by:** an independent test of upgrades.
- **How it showed:** With an old `identity` put back, `migrate` removed the log and exited with 0.
- **Cause:** It removed files by their names, and took absent old files for an empty folder.
- **Fix:** Outside its own directory it removes only files whose hashes its note has. A foreign log is refused, and so is a folder without state files or `blocks`.
- **Test:** `an_old_identity_that_is_put_back_costs_the_log_nothing`, and the two after it.
- **Cost:** What an interrupted migration of `f09f8360` has left has no note, and must be moved away by hand.
