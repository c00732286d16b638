# Bug 1079: a recovery held a fork whose bytes were freed

- **Found by:** a tester of the operator's tools.
- **How it showed:** After the recovery of a sound backup a fork gave `DATA_LOSS`, and `--verify` blamed the disk.
- **Cause:** Its segment had moved with holes, while the records of the root and the prune were still local. The fix of bug 1134 needed that root.
- **Fix:** A recovery forgets any unreadable fork that ends in holes in a sound segment. It is not called a loser, so it can be fetched again.
- **Test:** `a_freed_fork_is_not_held_although_the_root_that_pruned_it_is_lost_too`, which failed without the fix, and `tools/recover_holds_a_freed_fork.py`.
- **Cost:** A recovery reads one page of each fork.
