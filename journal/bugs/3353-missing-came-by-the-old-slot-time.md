# Bug 3353: under consensus, `missing` came by the old slot time

- **Found by** an independent test of signing, time and membership.
- **Seen:** After an epoch had shortened slots from 20 s to 400 ms, empty slots were reported after 20 s.
- **Cause:** The deadlines were queued in the order of opening, and only the first was looked at.
- **Fix:** They are kept in the order in which they fall due.
- **Tests:** `an_opened_slot_is_reported_missing_by_its_own_epochs_slot_time`, which fails without the fix.
