# Bug 1138: a recovery called a sound segment incomplete

- **Found by:** the explorer, at seeds 8597234679 and 8597434605.
- **How it showed:** After later segments were lost, `recover` also named an undamaged one.
- **Cause:** An epoch's pages in it had been freed, and the record that replaced or forgot the epoch was lost.
- **Fix:** Holes in place of an epoch are no loss, if a later segment is lost.
- **Test:** `a_freed_epoch_does_not_make_its_segment_incomplete_if_the_record_of_that_is_lost`. It failed without the fix.
- **Cost:** None.
