# Bug 1079: a recovery held a fork whose bytes were freed

- **Found by:** a tester of the operator's tools.
- **How it showed:** After the recovery of a sound backup a fork gave `DATA_LOSS`, and `--verify` blamed the disk.
- **Cause:** Its segment had moved with holes, while the records of the root and the prune were still local.
- **Failed try:** Forgetting every unreadable fork that ends in holes caused bugs 1230 and 1231, and was undone. Holes cannot be told from zeroed sectors.
- **Fix:** An object's tables list the blocks that were held when it moved, damaged or not. Such a fork is forgotten if its object matches its digest, has the fork's record, and leaves it out of the tables.
- **What is left:** [Bug 1392](1392-a-freed-fork-that-never-moved.md).
- **Tests:** `a_freed_fork_is_not_held_although_the_root_that_pruned_it_is_lost_too` and `tools/recover_holds_a_freed_fork.py`, which were expected to fail before.
  `a_fork_that_was_held_when_it_moved_as_zeros_is_damaged_and_not_forgotten` guards against the opposite fault.
- **Cost:** A recovery downloads that object once more for each such fork.
