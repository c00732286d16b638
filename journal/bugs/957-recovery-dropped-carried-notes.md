# Bug 957: a recovery dropped the notes and witnesses of the checkpoint

- **Found by:** an independent test of the operator's tools.
- **How it showed:** With one object lost, a confirmed proof became unconfirmed.
- **Cause:** The entries that a checkpoint carries were not merged.
- **Fix:** They are.
- **Test:** `the_notes_and_witnesses_that_only_the_checkpoint_has_are_kept`
- **Cost:** None known.
