# Bug 1020: a dead lane ends every resumption

**Found** on real processes by an independent test of the fix of 775. Slots followed consensus in 16 lanes, with gaps in their numbers. Once a dead lane had had
8,192 missing slots, every subscription from a cut failed with `OUT_OF_RANGE`, even from the node's present cut.

**Cause.** The bound on a lane's verdicts dropped those after its root too. A subscriber has no later root to resume from.

**Fix.** A run or a late verdict is dropped only once the root has passed it. Leaving them out without an error would bring back 775.

**Cost.** While a lane's root stands still, each missing slot after a gap, and each slot opened behind the root, takes some tens of bytes, without a bound.
That room is used again once the root moves, but not freed. Each replay copies up to 16 bytes a slot, which count against a client without a token.

**Tests.** `a_replay_from_the_present_root_has_every_later_verdict`, `a_replay_from_the_present_root_has_every_late_verdict`, `tests/bugs/clients/dead_lane_ends_every_resumption.py`.
The unit test of 775 expected a drop in a lane without a root, which is this bug. It now roots a block after the dropped slot, and asserts the same.
