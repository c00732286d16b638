# Bug 3622: stopped twins both signed an unbooked slot

- **Found by** an independent test of the fixes for [guessed slots](../guessed-slots.md), which had brought it.
- **Seen:** Two processes of one key had stopped for each other. Once an epoch with bookings ran, both signed a slot of the epoch before.
- **Cause:** The twin was forgotten if the *running* slot had bookings, whichever slot was then signed.
- **Fix:** Each request for a signature is judged by its own slot. A twin bars every slot without bookings, up to the first slot with them that has run since it last answered. So a twin that is long gone does not bar a later epoch that turns bookings off.
- **Tests:** `a_twin_still_bars_a_slot_without_bookings_once_an_epoch_with_them_runs`, and the script in both ways.
