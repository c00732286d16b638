# Bug 2004: a confirmed version was forgotten

- **Found by** reading the store against [bug 709](709-a-crash-loses-the-last-witnesses.md)'s page.
- **How it showed:** The disk refused a witness, and then took its block. After a prune and a restart, nothing was left of a version that the client may have voted on.
- **Cause:** A witness and its block were separate writes, and the block did not depend on the witness.
- **Fix:** [The block's write carries it](../the-last-witness.md).
- **Tests:** `a_completed_version_is_proved_after_a_prune_and_a_crash_although_every_witness_was_dropped`, two in the store's `archive/full_disk.rs`, and a rule of the store's contract.
