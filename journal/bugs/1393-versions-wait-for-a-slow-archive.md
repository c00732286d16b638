# Bug 1393: second versions wait in memory for a slow archive (a limit)

- **Found by:** the fix of [bug 1232](1232-waiting-versions-are-lost.md).
- **How it shows:** Of a burst of second versions of archived blocks, those beyond the first 260 wait while the archive is slow or hangs. A kill loses them.
- **Cause:** Without the block, a set of a second version cannot be told from a replayed set of the first, unless it is the last.
- **Failed try:** Each sweep kept the waiting shreds unchecked, as it does those whose comparison is overdue. The marked test then passed. But a member that replayed an honest set of each of 400 rooted blocks had
  400 witnesses written. Only each signer's ration limits that, so one member could have a shred of every set of the history kept on the local disk for ever. It would also use up the ration of any signer that it chose. That was undone.
- **Why no rule helps:** While the archive hangs, the node has the same inputs whether such a set is replayed or is of a second version, but for hashes that it cannot check. It must keep both or neither, so a larger budget only moves the bound.
  To tell them apart it would need the id of every archived set on its own disk. That is another disk format, and the archives that exist have no such list.
- **Test:** `a_crash_keeps_256_of_a_burst_of_second_versions_whose_comparisons_hang` has the bound. No such version was completed, so [the rule for evidence](../the-last-witness.md) holds. The try failed `replayed_history_leaves_a_bounded_number_of_witnesses_while_comparisons_hang`.
