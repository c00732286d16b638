# 1115. The memory of verdicts grows while a lane's root stands still (open)

**Seen** in a review of the fix of bug 1020, of which it is the cost.

**Cause.** If slots follow consensus and are numbered with gaps, each missing slot after the root is remembered for replays, at some tens of bytes.

**Fix in part.** A run now has a step, so missing slots with equal gaps take one. That covers a dead lane whose slots are numbered by height and round: it needs new runs only where a round fails.
With uneven gaps a run still holds only two slots, at 24 bytes where each took 16.

A plain bound brings back bug 1020. A replay could read the opened slots from the store's notes of leaders, but a full or stalled disk loses notes, and the replay would then leave slots out in silence.
So that also needs a record of which notes were lost.

That was not tried, and would help only while the disk works. The engine chooses its numbers freely, so no encoding holds any number of them in bounded memory. On a full disk, which is one reason
for a root to stand still, the node must then grow, refuse openings, or fail the replay from its present root.

**Test.** `the_verdicts_take_bounded_memory_while_the_root_stands_still` is expected to fail, now with uneven gaps. `slots_with_equal_gaps_take_one_run` has the case that it had before.
