# Bug 3663: a keeper ended its recovery without the bookings of later epochs

- **Found by** an independent test of the keepers' recovery, on real processes.
- **Seen:** All transports restarted, one had lost its file and got its epochs last, and a slot was signed twice.
- **Cause:** The peers told only how far their epochs reached, which was the validator file's at that moment. No answer at all passed too.
- **Fix:** They also tell how far their bookings reach, and over two thirds must have answered.
- **Tests:** `a_keeper_that_is_given_an_epoch_after_its_recovery_learns_that_epochs_bookings_too`, and `just bugs -k 3663`.
