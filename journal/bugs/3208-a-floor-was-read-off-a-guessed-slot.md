# Bug 3208: `allow-signing --now` read a floor off a guessed slot

- **Found by** an independent check of clients' records.
- **Seen:** Slots had been shortened. A wiped validator with a slow clock got its floor from `--now` before it had the epoch. The floor was 1,507 where slot 3,003 was running, and that slot was signed twice.
- **Cause:** The command turned the peers' time into a slot by the last slot time that the node knew.
- **Fix:** The command refuses unless a known epoch governs that slot. It asks by `GetLeaders`, so it protects a node of the last release too. See [guessed slots](../guessed-slots.md).
- **Tests:** `the_floor_of_now_is_not_read_off_a_slot_that_no_known_epoch_governs`, which fails without the fix. The script took any refusal for a fault of its own set-up. It now gives the epoch after a refusal that has left no floor, repeats the command, and judges as before.
- **Cost:** A start-up script that calls `--now` before it gives the running epoch must swap the two.
