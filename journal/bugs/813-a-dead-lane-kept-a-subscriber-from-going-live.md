# Bug 813: a long-dead lane kept a resumed subscriber from going live

**Found** by an independent test of the core. It has the cause, the fix and the cost of [721](721-one-lanes-replay-holds-back-the-others.md).

**Test.** `the_missing_slots_of_a_dead_lane_hold_back_only_that_lanes_next_root`
