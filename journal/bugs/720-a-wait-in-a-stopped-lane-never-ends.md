# Bug 720: a wait in a stopped lane never ends

**Found** by the explorer, whose model was then taught to excuse it, and shown on real processes by an independent test of the core.

**Cause.** A wait for a block that nobody has ended only when its own lane's root passed the slot.

**Fix.** Once another lane's root has reached the slot, and the block's lane has stood still for 10 s of the wait, a ready node answers `UNAVAILABLE`.
`NOT_FOUND` would be false, since the next cut may name that very block. For the same reason a mistaken tip there stands until `set_last_cut` takes it back: no timeout may give up a named root.

**Cost.** A client that waits out a partition in a lagging lane must call again.

**Test.** `a_wait_in_a_stopped_lane_ends_only_if_another_lane_has_reached_its_slot`. The explorer has lost its excuse.
