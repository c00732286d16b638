# Bug 3015: slots were reported missing before they began

- **Found by** the work on changes of the slot time, and shown by an independent check of clients' records.
- **Seen:** A node that lacked an epoch with longer slots reported slots missing up to minutes early, and a floor from its clock was too high.
- **Cause:** Reports went by the last slot time that the node knew.
- **Fix:** Reports, live and replayed, go by the latest time that the known epochs allow. The floor is bug 3208. See [guessed slots](../guessed-slots.md).
- **A wrong turn:** at first a process owed no report for the slots that were due before it started. The explorer showed that a subscriber who comes before the epoch then never hears of them. They are reported when the root passes them.
- **Tests:** `a_slot_of_an_unknown_epoch_is_reported_missing_only_once_it_is_known_to_be_due` and `a_process_that_starts_without_its_epoch_reports_no_slot_that_was_due_before_it_at_once`. Both fail without the fix. The explorer's model counted a verdict's 3 s from the slot's start even at a node without the epoch. It now counts from when the node has the epoch or has rooted past the slot.
- **Cost:** A node that lacks the running epoch says `NO_EPOCH` and reports no slot of it until then. No rule can do both, since the node sees the same whether the unknown slots are short or long.
