# Bug 1283: a stuck lane keeps a leaver heard (a limit)

- **Found by** the author of the fix of [1052](1052-a-leaver-was-heard-again.md), of which this is the rest.
- **Seen:** While one lane is stuck in an old epoch and opens new rounds, a transport delivers the votes of a validator that has left since.
- **Cause:** Rule D9. The leaver is a member in that lane's slots, and the lane's quorum may need it.
- **Fix:** None was built. A vote names neither a lane nor a slot, so the node cannot deliver only those for the stuck lane. A stuck lane also makes the same calls as one that is catching up.
  So any limit could halt such a lane for good, which `a_leaver_is_heard_while_a_lane_that_lags_is_in_its_epoch` forbids. It needs votes that name their slot, in the API and on the wire.
- **Why it is a limit:** The vote is genuine, and its sender is a member in slots that are still being decided. Consensus must weigh each vote by the stake of its own slot's epoch anyway, and the leaver has none in later ones.
- **Test:** `a_leaver_is_heard_while_a_lane_is_stuck_in_its_epoch_and_for_only_a_minute_after_that`.
