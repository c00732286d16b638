# Bug 1522: a recovered backup passed for the original

- **Found by** an independent test of the fixes of signing, on real processes.
- **Seen:** As in bug 1347, but the backup was restored by `cp -r`, and then recovered, or opened by a start that was refused.
- **Cause:** Those writes made the files' times look like the original's.
- **Fix:** A start, a recovery and an adoption first judge the folder, and durably set a copy's `identity` back to before its birth (`mark_if_copied`).
- **Test:** `just bugs -k 1522`, and the third case of `a_term_from_a_release_that_kept_no_record_does_not_count_in_a_restored_folder`.
- **Cost:** The first start on a copy without times reads its log twice, since only a folder with a term of `f09f8360` is marked.
