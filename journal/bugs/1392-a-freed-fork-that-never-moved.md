# Bug 1392: a recovery holds a freed fork whose segment never moved (open)

- **Found by:** the fix of [bug 1079](1079-a-recovery-held-a-freed-fork.md).
- **How it shows:** The segments with the root and the prune are lost. After a recovery the fork reads as damaged.
- **Cause:** Only an object has tables, and nothing else tells holes from zeroed sectors.
- **Fix:** None. Going by the holes alone lost blocks (bugs 1230 and 1231).
  A fork that was pruned, and one that was never pruned but whose sectors read as zeros, leave the same bytes once the later segments are lost. The first must be forgotten, and the second must be reported as damaged.
  Asking the file system for holes does not tell them apart, since a copy may turn zeros into holes, or holes into zeros.
- **Test:** `a_freed_fork_whose_segment_never_moved_is_not_held_although_the_later_segments_are_lost` is expected to fail.
