# Bug 1392: a recovery holds a freed fork whose segment never moved (open)

- **Found by:** the fix of [bug 1079](1079-a-recovery-held-a-freed-fork.md).
- **How it shows:** The segments with the root and the prune are lost. After a recovery the fork reads as damaged.
- **Cause:** Only an object has tables, and nothing else tells holes from zeroed sectors.
- **Fix:** None. Going by the holes alone lost blocks (bugs 1230 and 1231).
- **Test:** `a_freed_fork_whose_segment_never_moved_is_not_held_although_the_later_segments_are_lost` is expected to fail.
