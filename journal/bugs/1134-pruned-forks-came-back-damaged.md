# Bug 1134: pruned forks came back as damaged blocks

- **Found by:** a review of the recovery.
- **How it showed:** After an object was lost, a recovery held forks again whose bytes had been freed.
- **Cause:** The record of the prune was in that object.
- **Fix:** A recovery drops a fork that the root rules out, if it has a hole in a sound segment. Dropping every unreadable loser failed the search, since its segment may come back. [Bug 1079](1079-a-recovery-held-a-freed-fork.md) is the case in which the root is lost too.
- **Test:** `a_pruned_fork_does_not_come_back_damaged_if_the_record_of_that_is_lost`, which failed without the fix, and `a_damaged_fork_does_not_pass_for_a_pruned_one`.
- **Cost:** A read of each losing fork, after a loss.
