# Bug 3744: a start on a fast clock bars a validator's lanes

- **Found by** an independent test of recent fixes, on real processes.
- **Seen:** With three lanes and a clock that was an hour fast for the first second, a validator refused 28 of 29 slots, with no warning. This is the rest of 3620.
- **Cause:** The guard's test for slots that began before the process counts another lane's block of the running slot.
- **Fix:** It uses the test of bug 3620. Another lane's block counts only if it was held when the clock stepped, or is ahead of the clock.
- **Cost:** A wiped node whose clock goes back over 4 s before it has caught up is barred by its own lane's old block, and no longer by another's that comes in the same slot. That cannot be told from this bug's input. Its floor and its bookings hold as before.
- **Tests:** `another_lanes_block_bars_no_slot_after_a_start_on_a_fast_clock`, and `just bugs -k 3744`.
