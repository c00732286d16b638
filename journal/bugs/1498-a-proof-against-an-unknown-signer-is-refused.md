# Bug 1498: a proof against an unknown signer is refused (open)

- **Found by** a reading of the documented limits against promise 2 ([bug 847](847-the-documents-contradicted-each-other.md)). It was reproduced only in virtual time.
- **Seen:** A node that does not know who led a slot, and has no epoch that gives the signer stake, takes a true proof only from over a third of the stake, or from its upstreams.
- **Cause:** Anyone can make up a key and sign twice with it, and such a node cannot tell that from a leader's proof (E2).
- **Fix:** None was tried.
- **Test:** `nodes_without_a_slots_epoch_take_its_proof_from_a_single_holder` is expected to fail.
