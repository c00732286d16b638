# Bug 1563: orphans whose parent has a connected slot pass the limit

- **Found by** a review of [the design for bug 734](../room-for-orphans.md#what-is-not-bounded), where it was admitted but had no line among the known issues. The review ran nothing.
- **How it shows:** While the archive is down, a leader can take a disk over its limit with blocks whose made-up parent has the slot of a connected block. One reached 14.4 MB under a limit of 10.
- **Cause:** Only a block's first set names its parent's id. The other sets are written, and are freed about 12 s later.
- **Fix:** Once orphans have had their share, a later set is stored only if a known first set of its slot names a parent that connects. Barring only the slots whose first set is known to be bad would let a leader withhold that set.
- **Cost:** Only in that state, a set that is whole before any shred of the first has come is declined, and fetched again.
- **Test:** `orphans_whose_made_up_parent_has_the_slot_of_a_connected_block_stay_within_the_limit`, which was marked as failing.
