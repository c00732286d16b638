# Bug 1137: `recover` trusts the objects that its checkpoint covers (open)

- **Found by:** the search through restored backups, at seeds 1194 and, probably, 1862.
- **How it showed:** A block that was stored twice reads as damaged after a recovery, although its earlier copy is sound. Nothing is removed, and `archive adopt` finds that copy.
- **Cause:** Unless it knows of a loss, a recovery reads no object before a sound checkpoint.
- **Fix:** The fix of bug 1132 covers known losses. Reading every object would end this, but each restore would then download the whole history. The index does not say which blocks have an earlier copy, so a cheap check needs a new format.
- **Test:** `a_recovery_makes_up_for_a_damaged_object_that_the_checkpoint_covers` is expected to fail.
- **Cost:** None.
