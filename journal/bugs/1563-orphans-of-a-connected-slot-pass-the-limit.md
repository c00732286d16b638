# Bug 1563: orphans whose parent has a connected slot pass the limit (open)

- **Found by** a review of [the design for bug 734](../room-for-orphans.md#what-is-not-bounded), where it was admitted but had no line among the known issues. The review ran nothing.
- **How it shows:** While the archive is down, a leader can take a disk over its limit with blocks whose made-up parent has the slot of a connected block. One reached 14.4 MB under a limit of 10.
- **Cause:** Only a block's first set names its parent's id. The other sets are written, and are freed about 12 s later.
- **Fix:** None was tried.
- **Test:** `orphans_whose_made_up_parent_has_the_slot_of_a_connected_block_stay_within_the_limit`, which is expected to fail. It first checks that the limit holds if the parent's slot is empty.
