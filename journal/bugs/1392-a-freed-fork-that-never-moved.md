# Bug 1392: a recovery holds a freed fork whose segment never moved (a limit)

- **Found by:** the fix of [bug 1079](1079-a-recovery-held-a-freed-fork.md).
- **How it shows:** The segments with the root and the prune are lost. After a recovery the fork reads as damaged.
- **Cause:** Only an object has tables, and nothing else tells holes from zeroed sectors.
- **Fix:** None. Going by the holes alone lost blocks (bugs 1230 and 1231).
  A fork that was pruned, and one that was never pruned but whose sectors read as zeros, leave the same bytes once the later segments are lost. The first must be forgotten, and the second must be reported as damaged.
  Asking the file system for holes does not tell them apart, since a copy may turn zeros into holes, or holes into zeros.
- **Why it is a limit:** "Damaged" is true of both, no bytes are lost, and the next root prunes the fork again.
  A note of the prune in the fork's own segment would tell them apart, but a sealed segment is never written again, which is what keeps its blocks safe from a torn write.
- **Test:** `a_freed_fork_whose_prune_is_lost_reads_as_damaged_until_it_is_pruned_again`.
  `a_freed_fork_whose_prune_is_lost_stays_gone` is expected to fail.
