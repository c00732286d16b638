# Bug 1076: an import dropped the archive's witnesses

- **Found by:** a tester of the operator's tools.
- **How it showed:** A backup was restored, started and recovered. A second version of a pruned block then gave no proof.
- **Cause:** Of other copies of the folder, a recovery took only proofs and their notes.
- **Fix:** It takes their witnesses too, but for those that a rooted block stands for.
- **Test:** `a_backup_that_was_started_gets_the_witnesses_for_which_no_rooted_block_stands`, which failed without the fix, and `wire/import_drops_witnesses.py`.
- **Cost:** Those witnesses are in memory during the recovery.
