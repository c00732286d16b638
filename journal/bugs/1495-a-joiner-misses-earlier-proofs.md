# Bug 1495: a joiner misses earlier proofs

- **Found by** a reading of the documented limits against promise 2 ([bug 847](847-the-documents-contradicted-each-other.md)). It was reproduced only in virtual time.
- **Seen:** A late joiner does not get the proofs of equivocation for slots before its start, except as far back as it has filled in.
- **Cause:** It polls its peers for proofs only from its chain's start on (D7; `crates/ledger/src/sync/status.rs`).
- **Fix:** It polls, and asks back, for the proofs of all slots. It adopts them by the usual rules (E2), so one of a slot whose epoch it lacks is unconfirmed.
- **Cost:** A joiner fetches, stores and pushes on every proof of the history, at up to eight a second. Those that it cannot adopt, as in [bug 1498](1498-a-proof-against-an-unknown-signer-is-refused.md), are offered again, four in answer to each poll.
- **Test:** `a_late_joiner_gets_the_proof_of_a_slot_before_its_start`, which was expected to fail.
