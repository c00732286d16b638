# Laps went through a dead head

An independent test of the wire found this. With stripes, the crash of one fast member made the next block late everywhere.

**Cause.** That member had most of the duty, in laps too. Passing over it would not do, since the other heads' budgets are too small.

**Fix.** If failed heads have over a third of the duty, the leader sends their part of a lap to everyone itself, provided that its link carries that.
Two attempts went by unanswered probes alone, and failed, since the laps were spent before those showed anything. Shreds that do not come back show it in time.

**Test.** `laps_make_up_for_a_dead_head_that_had_most_of_the_duty`.

**Cost.** The leader sends those copies. One whose link is too slow for that still has only its laps.
