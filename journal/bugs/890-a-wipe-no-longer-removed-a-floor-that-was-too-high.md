# Bug 890: a wipe no longer removed a floor that was too high

- **Found by** a review of the first fix.
- **Seen:** A spare could not sign on a new data folder.
- **Cause:** The record of terms brought the term's floor back.
- **Fix:** It brings back only the term.
- **Test:** `a_new_data_folder_removes_a_floor_that_a_term_has_set_too_high`
