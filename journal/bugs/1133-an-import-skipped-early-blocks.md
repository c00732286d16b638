# Bug 1133: an import skipped the final blocks before a later start

- **Found by:** a review of the import.
- **How it showed:** A restored backup was given `StartFrom`, and then recovered. It got none of the archive's blocks behind the gap.
- **Cause:** Every block before the root that did not join the chain passed for a loser.
- **Fix:** Final blocks before the chain's start are copied as forks. A node keeps those until it has filled in that far.
- **Test:** `a_backup_that_was_given_a_later_start_gets_the_final_blocks_behind_the_gap`. It failed without the fix.
- **Cost:** Until then each of them takes room in memory and in the checkpoint.
