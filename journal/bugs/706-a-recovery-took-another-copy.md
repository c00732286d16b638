# Bug 706: a recovery took the history of another copy

- **Found by** a review of the documents.
- **Cause:** The longest history won.
- **Fix:** The one with the latest root wins, and gets the signed slots, floors, terms, epochs and proofs of the others. Blocks that only another copy has are still left out.
- **Test:** `the_identity_alone_gives_the_latest_root_and_what_any_copy_has_signed_or_was_told`
