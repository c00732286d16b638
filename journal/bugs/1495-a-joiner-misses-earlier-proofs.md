# Bug 1495: a joiner misses earlier proofs (open)

- **Found by** a reading of the documented limits against promise 2 ([bug 847](847-the-documents-contradicted-each-other.md)). It was reproduced only in virtual time.
- **Seen:** A late joiner does not get the proofs of equivocation for slots before its start, except as far back as it has filled in.
- **Cause:** It polls its peers for proofs only from its chain's start on (D7; `crates/ledger/src/sync/status.rs`).
- **Fix:** None was tried.
- **Test:** `a_late_joiner_gets_the_proof_of_a_slot_before_its_start` is expected to fail.
