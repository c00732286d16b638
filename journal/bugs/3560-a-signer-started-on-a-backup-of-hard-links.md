# Bug 3560: a signer started on a backup of hard links

- **Found by** reading, in a test of damaged data, and then shown by an independent test of the operator's tools.
- **Seen:** Records that `cp -al` had saved were moved back, and a slot was signed twice.
- **Cause:** A link keeps the replaced file alive, with a stamp that is still its own.
- **Fix:** If the replaced file still has a link, its stamp is overwritten before anything is signed. The backup keeps its slot, and reads as a copy.
- **Left:** A crash between the rename and that write leaves the stamp in the backup.
- **Tests:** `a_backup_is_known_for_one_whether_it_was_made_by_copying_or_by_hard_links`, `a_shared_record_that_comes_back_from_a_backup_by_hard_links_is_refused`, and `just bugs -k 3560`.
