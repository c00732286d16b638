# Bug 3621: slots of a late epoch were never reported

- **Found by** an independent test of the fixes for [guessed slots](../guessed-slots.md), which had brought it.
- **Seen:** Of the slots that had waited for an epoch, only the last 60 s and 1,024 more got a live verdict.
- **Cause:** A late epoch was treated as a step of the clock, and a root reported at most 1,024 of the slots that it passed.
- **Fix:** A late epoch skips only what was due before the process started, or before a long step forward. The rest is reported 1,024 to a tick. A root reports as many slots as can have ended since then, unless a step is still in doubt.
- **Cost:** A root that passes a long halt at a node without the epoch reports all its slots in one turn.
- **Tests:** `every_slot_that_has_waited_for_its_epoch_is_reported`, and the script in both ways. Only the script covers the root.
