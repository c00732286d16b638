# Bug 3621: slots of a late epoch were never reported

- **Found by** an independent test of the fixes for [guessed slots](../guessed-slots.md), which had brought it.
- **Seen:** Of the slots that had waited for an epoch, only the last 60 s and 1,024 more got a live verdict.
- **Cause:** A late epoch was treated as a step of the clock, and a root reported at most 1,024 of the slots that it passed.
- **Fix:** A late epoch skips only what was due before the process started, or before a long step forward. Of the rest, 1,024 are reported at once, and then about 2,500 a second. Without that pace, 8,000 reports ended the script's subscription after about 4,100. A root reports as many slots as can have ended since then, unless a step is still in doubt.
- **Cost:** Newer reports wait behind those.
- **The rest:** A root reports all the slots that it passes in one turn, and over 4,096 of them ended a subscription. In a subscriber's queue, the evenly spaced missing slots of one turn and one lane now take one place.
  The test is `a_root_that_passes_any_number_of_empty_slots_cuts_off_no_subscriber`.
- **Tests:** `every_slot_that_has_waited_for_its_epoch_is_reported`, and the script in both ways. Only the script covers the root.
