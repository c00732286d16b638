# Bug 707: a migration dropped set-aside blocks and lost epochs

- **Found by:** a review of the journal.
- **How it showed:** Both were left out in silence.
- **Cause:** The log has no record for either.
- **Fix:** Both are refused, with the step that ends it. Holding such a block as a fork was rejected, since a client might then vote for a usurper.
- **Test:** `an_epoch_whose_file_is_lost_is_asked_for`, `epochs_that_ran_on_end_where_they_began_and_a_block_that_one_set_aside_is_not_dropped_unasked`
- **Cost:** Such a node must first run its old release.
