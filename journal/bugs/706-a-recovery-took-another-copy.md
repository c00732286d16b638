# Bug 706: a recovery took the history of another copy

- **Found by:** a review of the documents.
- **How it showed:** From `identity` alone, a recovery left out what a copy with a shorter history had.
- **Cause:** The longest history won, and the others were not read.
- **Fix:** The line with the latest root wins. It gets the signed slots, floors, terms, epochs and proofs of the others, and then [their blocks](../recovering-a-folder.md).
- **Test:** `each_copy_makes_up_for_the_objects_that_the_other_has_lost`
- **Cost:** Every recovery reads the objects of all other copies. Their witnesses are not taken.
