# Bug 1130: a recovery left the ancestors of a chain as forks

- **Found by:** the search through restored backups, at seed 137.
- **How it showed:** With more input, four early blocks were forks and not rooted.
- **Cause:** The records that extended the chain backwards came before the only sound record of one of the blocks, and were forgotten.
- **Fix:** After a loss, a recovery ends by extending each chain with the ancestors that it holds.
- **Test:** `a_chain_takes_in_its_ancestors_whichever_record_comes_first`. It failed without the fix.
- **Cost:** None.
