# Bug 2201: a fast clock has a keeper bar all the slots that it has skipped

- **Found by** reading, in [the attempt to break bookings](../breaking-bookings.md). No release has it.
- **Seen:** A leader and its keeper had their clocks an hour ahead for 9 s, with slots of 50 ms. After the correction every slot was refused, and would have been for an hour.
  It takes over a third of the keepers, and 128 slots of the leader.
- **Cause:** A keeper that dropped a slot barred all before it. The leader's own record avoids just that (bug 864), and the keeper's did not.
- **Fix:** On the clock, a keeper notes the dropped slots in the same bounded set as the leader, and first drops those beyond its horizon. Under consensus slots only rise, so the bar stays.
- **What is left:** The slots that were really booked are lost when they come round. The Spin model still has a bar on both schedules; its proof needs only that a dropped slot stays refused.
- **Test:** `what_was_booked_under_a_fast_clock_stays_booked_and_bars_no_slot_that_it_has_skipped`.
