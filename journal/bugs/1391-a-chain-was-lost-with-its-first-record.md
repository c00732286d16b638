# Bug 1391: a late joiner's chain was lost with the record of its first block

- **Found by:** the search through restored backups, at seed 1003.
- **How it showed:** A lane had no root after a recovery, although its later blocks were held and known to be final.
- **Cause:** The segment and the file of the index that had the first block were lost. The checkpoint describes that block too, but a chain could begin only at a held one.
- **Fix:** The block is held as the checkpoint describes it. It reads as damaged and is fetched again, like any rooted block of a lost segment.
- **Test:** `a_late_joiner_keeps_its_chain_if_only_the_checkpoint_knows_its_first_block`, whose seed failed without the fix.
- **Cost:** None.
