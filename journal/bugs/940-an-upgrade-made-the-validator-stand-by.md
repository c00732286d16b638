# Bug 940: an upgrade made the validator stand by

- **Found by** an independent test of the first fix (also as 951).
- **Seen:** A spare that had taken over under `f09f8360` did not lead.
- **Cause:** Its log had a term, and the absent record counted as lost.
- **Fix:** The log notes, in a key that older builds ignore, whether the term has had a record. Until then the log's word counts.
- **Test:** `a_term_from_a_release_that_kept_no_record_counts_until_its_new_record_is_lost`
