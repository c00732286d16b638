# Bug 1132: a recovery that found a loss did not seek earlier copies

- **Found by:** the search through restored backups, at seed 338.
- **How it showed:** A block read as damaged after one recovery or adoption, and was sound after a second.
- **Cause:** The first went on from the checkpoint, and learnt of the loss only afterwards.
- **Fix:** Such a run starts again from the first segment. If no loss is known, `recover` still trusts the objects that a sound checkpoint covers. `archive adopt` reads them, and now finds the earlier copy.
- **Test:** `a_recovery_that_finds_a_loss_looks_for_earlier_copies_at_once` and `an_adoption_finds_the_earlier_copy_of_a_block_whose_later_object_is_damaged`. Both failed without the fix.
- **Cost:** Once a segment before the checkpoint is lost, each recovery reads the whole archive.
