# Bug 1393: second versions wait in memory for a slow archive (open)

- **Found by:** the fix of [bug 1232](1232-waiting-versions-are-lost.md).
- **How it shows:** Of a burst of second versions of archived blocks, those beyond the first 260 wait while the archive is slow or hangs. A kill loses them.
- **Cause:** Without the block, a set of a second version cannot be told from a replayed set of the first, unless it is the last.
- **Fix:** None. Keeping them unchecked would let any member have a witness written for each set of the history.
- **Test:** `a_crash_loses_none_of_a_burst_of_second_versions_whose_comparisons_hang` is expected to fail.
