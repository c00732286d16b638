# 1115. The memory of verdicts grows while a lane's root stands still (open)

**Seen** in a review of the fix of bug 1020, of which it is the cost.

**Cause.** If slots follow consensus and are numbered with gaps, each missing slot after the root is remembered for replays, at some tens of bytes.

**Fix.** None was built. A plain bound brings back bug 1020. A replay could read the opened slots from the store's notes of leaders, but a full or stalled disk loses notes, and the replay would then leave slots out in silence.
So that also needs a record of which notes were lost.

**Test.** `the_verdicts_take_bounded_memory_while_the_root_stands_still` is expected to fail.
