# Bug 1496: a transport misses old equivocations (open)

- **Found by** a reading of the documented limits against promise 2 ([bug 847](847-the-documents-contradicted-each-other.md)). It was reproduced only in virtual time.
- **Seen:** A transport reports an equivocation only while its slot is recent, so it misses one that shows later, or during a long absence.
- **Cause:** It has no disk, and takes no evidence of a slot that is long over (E3; `crates/broadcast/src/standalone/evidence.rs`).
- **Fix:** None was tried.
- **Test:** `versions_that_come_long_after_their_slot_are_reported` is expected to fail.
