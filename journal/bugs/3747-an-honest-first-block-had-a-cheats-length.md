# Bug 3747: an honest first block had a cheat's length

- **Found by** the random search, on seeds 63 and 293, once the verdict counted blocks that were cut.
- **Seen:** A `mislabel` fault in slot 0 failed the run for a block that no client had cut.
- **Cause:** A first block has no parent to mislabel, so its leader is honest. The script still gave it the few bytes of a mislabelled one.
- **Fix:** It has the length that was drawn. The checker is unchanged.
- **Test:** `the_promises_hold_in_three_hundred_random_scenarios`.
