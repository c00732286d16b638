# Bug 3207: an opening in a forgotten epoch got no verdict

- **Found by** an independent check of clients' records.
- **Seen:** An engine replayed slots over 64 epochs back. `OpenSlot` took a wrong leader, and an empty slot was never reported missing.
- **Cause:** The call returned as soon as it saw that the epoch was forgotten.
- **Fix:** It compares the signer with the rooted chain, and reports an empty slot from that. Neither needs the epoch. The opening is not kept, so each repeat of the call repeats the report.
- **Tests:** `an_opening_in_a_forgotten_epoch_is_checked_against_the_chain_and_gets_its_verdict`, which fails without the fix.
- **Cost:** Such a call reads one entry of the store's chain, as for any old slot.
