# Bug 3351: a joiner blamed its clock after slots had got shorter

- **Found by** an independent test of signing, time and membership.
- **Seen:** A node with `[start]` and the right `epoch_file` exited, and said that the start's slot had not begun.
- **Cause:** The start is named before the epoch is added, and its time was judged by the validator file's slot time.
- **Fix:** A slot is premature only if it would be so with the shortest slots in every unknown epoch. That also holds for `SetRoot`, for peers' tips, and for `SLOW_CLOCK`. The start is checked again once the config's epoch is in. See [guessed slots](../guessed-slots.md).
- **Tests:** `a_root_is_refused_as_future_only_if_no_epoch_could_have_let_its_slot_begin` and `the_time_of_a_configured_start_is_judged_by_the_configured_epoch`. Both fail without the fix.
