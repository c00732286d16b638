# Bug 1079: a recovery holds a fork whose bytes were freed (open)

- **Found by:** a tester of the operator's tools.
- **How it showed:** After the recovery of a sound backup a fork gave `DATA_LOSS`, and `--verify` blamed the disk.
- **Cause:** Its segment had moved with holes, while the records of the root and the prune were still local.
- **Fix:** Forgetting every unreadable fork that ends in holes caused bugs 1230 and 1231, and was undone. Holes cannot be told from zeroed sectors.
- **Test:** `a_freed_fork_is_not_held_although_the_root_that_pruned_it_is_lost_too` and `tools/recover_holds_a_freed_fork.py` are expected to fail.
- **Cost:** None.
