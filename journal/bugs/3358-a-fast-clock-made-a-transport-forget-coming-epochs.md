# Bug 3358: a fast clock made a transport forget its coming epochs

- **Found by** an independent test of signing, time and membership.
- **Seen:** A clock that was an hour fast for 2 s cost a transport the running epoch and the next 34. Giving them again changed nothing.
- **Cause:** A transport forgot epochs by the slot of its wall clock, and ignored every epoch before the first that it kept.
- **Fix:** On the clock it forgets by the latest block that another leader has broadcast. Without blocks it keeps up to 4,096 more epochs, as for a lane that lags. It takes a forgotten epoch again if that has not ended.
- **Tests:** `epochs_are_forgotten_as_blocks_come_and_not_by_a_fast_clock` and `without_blocks_only_so_many_epochs_are_kept_and_the_coming_ones_can_be_given_again`. Both fail without the fix.
- **Cost:** A transport that gets no other leader's blocks keeps up to about 25 MB of past epochs.
