# Bug 3355: an epoch with another first slot went unnoticed

- **Found by** an independent test of signing, time and membership.
- **Seen:** Two nodes had been given an epoch from slot 11, and the others from slot 10. They took none of the others' blocks, and did not say `OTHER_EPOCH`.
- **Cause:** Digests were compared only if both epochs had the same first slot.
- **Fix:** A node compares the peer's epoch with whichever of its own governs that epoch's first slot, or the peer's tip. A node that merely lacks the epoch still sees no difference.
- **Tests:** Two new cases of `a_node_whose_epoch_differs_from_its_peers_says_so`, which fail without the fix. An older test had listed one of them as no difference.
