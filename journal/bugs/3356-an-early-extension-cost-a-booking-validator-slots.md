# Bug 3356: an early extension of an epoch cost a booking validator slots

- **Found by** an independent test of keys and epochs, on real processes.
- **Seen:** A leader had an epoch's extension before its keepers. Its block in the old last slot failed, though all knew that slot.
- **Cause:** One request had slots from both sides of the old end, and a keeper dropped all of it.
- **Fix:** A keeper answers for the slots that its epoch governs, and sets neither bit for the rest.
- **Tests:** `nothing_is_booked_in_an_epoch_that_is_not_held`, which had demanded the silence, and `just bugs -k 3356`.
