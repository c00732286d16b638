# Bug 3354: an epoch without its slot time was taken after a gap

- **Found by** an independent test of signing, time and membership.
- **Seen:** An epoch that lacked `slot_ms` by mistake came before its predecessor, and was stored. The right epochs were then refused.
- **Cause:** The unknown epochs of the gap were taken to make up the difference.
- **Fix:** An epoch with neither field is refused if the latest known epoch before it has left the validator file's times. A folder that holds such an epoch already still opens. If the faulty epoch comes before every epoch that changes the time, nothing shows the fault, and it is taken like any other wrong epoch.
- **Tests:** `an_epoch_without_its_slot_time_is_refused_after_a_gap_too_unless_it_is_stored_already`, which fails without the fix.
