# Bug 3741: a large leader tells a keeper the wrong time

- **Found by** an independent test of recent fixes, on real processes.
- **Seen:** With stakes of 55, 15, 15 and 15, a wiped leader and one keeper had their clocks set back, and a slot was signed twice. This is the rest of 3668.
- **Cause:** `has_quorum` counts the leader, whose clock is the wrong one. A booking's quorum leaves it out.
- **Fix:** A keeper books for a leader only once two thirds of that leader's keepers have told no later time than the one that it goes by. Witnesses are weighed as in bug 3742, or the one keeper with the right time would not be believed.
- **Cost:** None with right clocks. The wait still ends 9 s after the start.
- **Tests:** `on_the_clock_a_large_leader_that_has_gone_back_with_a_keeper_does_not_tell_it_the_time`, and `just bugs -k 3741`.
