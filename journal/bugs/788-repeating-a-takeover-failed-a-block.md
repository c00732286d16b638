# Bug 788: repeating a takeover failed a block

- **Found by** an independent test of keys and spares.
- **Seen:** `Publish` gave `ALREADY_EXISTS`.
- **Cause:** The signer's floor is above the holder's own open slot.
- **Fix:** A known term gives a floor only to a process that has none.
- **Test:** `repeating_a_takeover_leaves_the_block_that_is_being_published_alone`
