# Bug 3360: another lane cut a leader's time short

- **Found by** an independent test of signing, time and membership.
- **Seen:** A block that had 22.5 s failed after 2.9 s, because another lane had entered an epoch with shorter slots.
- **Cause:** An opened slot ended, and fell due, by the running epoch's slot time.
- **Fix:** Each opening keeps its own epoch's slot time.
- **Tests:** `a_leader_keeps_its_epochs_slot_time_when_another_lane_enters_the_next`, which fails without the fix.
