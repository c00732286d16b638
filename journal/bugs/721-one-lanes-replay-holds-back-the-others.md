# Bugs 721 and 813: one lane's replay holds back the others

**Found** by the explorer (721), and on real processes by an independent test of the core (813). A subscriber that was cut off again and again never reached the later lanes.
One that resumed beside a lane that had been dead for hours never got a live event in time.

**Cause.** Each lane's replay waited for the one before, and the live events for all. A dead lane has no later root to resume from, so its replay only grows.

**Fix.** The lanes take turns of one slot, and the one furthest behind begins. Missing slots after a lane's last block go on in the background if they run beyond a page.
A live event of that lane other than `missing` still waits for them, or a subscriber could resume beyond them. Queues for each lane would avoid that wait,
but subscribers would then see different live sequences.

**Cost.** With lanes, a replayed event can follow a live one. Each lane still begins with all its proofs.

**Tests.** `the_lanes_of_a_replay_take_turns`, `the_missing_slots_of_a_dead_lane_hold_back_only_that_lanes_next_block`.
`a_cut_outlives_a_kill_and_each_lane_is_replayed_from_its_own_tip` expects the same roots as before, in the new order.
