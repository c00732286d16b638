# Bug 3350: a late epoch raised the floor by a guess

- **Found by** an independent test of signing, time and membership.
- **Seen:** Past epochs that came in order, or one that came under a fast clock, left the floor up to a day ahead. The node said that it was ready, and signed nothing.
- **Cause:** An epoch that moved the running slot forward raised the floor to that slot, which could itself be a guess. The next epoch corrected the slot, and not the floor.
- **Fix:** No epoch changes the floor. A floor that may have been read off a guess keeps the moment at which it was given, and each check bars the slots that had begun by then. See [guessed slots](../guessed-slots.md).
- **Tests:** `past_epochs_that_come_in_order_bar_no_coming_slot` and `a_clock_that_is_fast_when_an_epoch_or_a_floor_comes_bars_no_slot_once_it_is_right` fail without the fix. `a_floor_that_may_have_been_read_off_a_guess_bars_the_slots_that_had_begun` keeps what the old rule guarded. It replaces an older test's assertion that the floor itself rises.
