# Bug 958: a recovery called a sound segment lost

- **Found by:** an independent test of the operator's tools.
- **How it showed:** It warned of a segment whose epoch had been extended after the checkpoint.
- **Cause:** The epoch's freed pages were judged before the record that replaced it had been read.
- **Fix:** They are judged at the end of the log.
- **Test:** `an_epoch_that_was_extended_after_the_checkpoint_is_no_loss`
- **Cost:** None known.
