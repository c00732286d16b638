# Bug 1361: a fork that was pruned during a move was called damaged

- **Found by:** repeated runs of the history test, cut to 9 s, on a loaded machine.
- **How it showed:** In one run of 30, a node on a sound disk counted one in `disk_damaged_blocks`, which fails that test.
- **Cause:** The archiver lists a segment's held blocks, and then reads and checks them. A prune in between leaves holes, which it took for damage. It also stored the object as
  unsound, and kept the segment for 2 s more. The failed run was not traced. The cause was found by reading, and the test below gives the same false report.
- **Fix:** A block counts as damaged only if it is still held after the check, as in every other read.
- **Cost:** One lookup for each damaged block.
- **Test:** `a_fork_that_is_pruned_at_any_moment_of_a_move_is_not_called_damaged`, which fails without the fix.
