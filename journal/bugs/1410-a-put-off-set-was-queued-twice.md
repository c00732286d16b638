# Bug 1410: a set that was put off took the place of its second copy

- **Found by:** reading the queue of bulk sets, in the search for bugs 562 and 726.
- **How it showed:** Only in a unit test. The queue counted a set's bytes twice, for good, and repair stops once 8 MiB are counted. If the store took over 25 ms for the second copy, the node panicked instead.
- **Cause:** Since [bug 562](562-filling-in-was-taken-for-a-disk-fault.md), a discarded set may be offered again while the store has its first copy. If the store then put the first off, it was queued again over the second.
- **Fix:** It is queued again only if the queue has no other copy.
- **Test:** `a_doomed_set_that_is_put_off_does_not_take_the_place_of_its_second_copy`.
- **Cost:** None.
