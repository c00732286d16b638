# Bug 950: a recovery dropped a confirmed block with a zeroed sector

- **Found by:** an independent test of the operator's tools.
- **How it showed:** After a clean stop, `recover` removed a damaged block of the last commit without a word.
- **Cause:** The fix of [704](704-damage-passes-for-a-torn-write.md) had left the rule for torn blocks in the recovery.
- **Fix:** The rule is gone.
- **Test:** `a_recovery_keeps_a_block_of_the_last_commit_that_has_a_zeroed_sector`
- **Cost:** None known.
