# Bug 708: the check missed lost objects

- **Found by:** a trial of the log.
- **How it showed:** It missed the loss of 19 objects of 67.
- **Cause:** It read only held blocks.
- **Fix:** It compares each object with the digest in its name. `archive adopt` accepts such a loss, after it has repeated the lost records in the log.
- **Test:** `every_object_that_is_lost_or_cut_short_or_changed_is_named`
- **Cost:** The check reads the archive twice, and an adoption once.
