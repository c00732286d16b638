# Bug 3205: the status mixed two slot times

- **Found by** an independent check of clients' records.
- **Seen:** Just after a change of the slot time, the status had the new slot and the old `slot_ms`, which put the slot's start hours out. It could also say `NO_EPOCH` before the event, or without one.
- **Cause:** The status read the present time, and the protocol had not been moved on to it.
- **Fix:** The protocol takes the time of the call first, and tells of the end of its epochs then.
- **Tests:** `a_status_between_two_ticks_has_the_running_epochs_slot_time_and_agrees_with_the_events`.
