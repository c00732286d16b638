# Bug 1010: a spare never recalled where its peers had moved

- **Found by** an independent test of the fix of bug 727.
- **Seen:** Two validators that had failed over lost each other after a restart, while the third was down.
- **Cause:** The record was named for the key under which the process starts. At a spare that is a new random key each time.
- **Fix:** It is named for the validator's key.
- **Test:** `spares_that_have_taken_over_find_each_other_after_a_restart`
