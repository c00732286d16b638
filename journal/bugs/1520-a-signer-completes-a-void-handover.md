# Bug 1520: a signer completed a void handover

- **Found by** an independent test of the fixes of signing, on real processes.
- **Seen:** A spare died during `take-over --from`, and a third host that signs by itself was forced. The spare became the validator unasked once its signer connected.
- **Cause:** The fix of bug 1346 put the successor's term in the record at once. A node took its signer's report of a term for a grant.
- **Fix:** A handover only ends the record's power to fence. Nor does a host enter its own next term on a report: it stands by until `take-over` is run again.
- **Test:** `a_signer_does_not_finish_an_interrupted_handover_unasked`, and `just bugs -k 1520`.
- **Cost:** The validator of term 1 needs a plain `take-over` if it has lost both its folder and its record.
  After an interrupted handover, any spare needs `--force` even on the same signer, which cannot know whether some host signs by itself.
- **Since then:** With the fix of [bug 1432](1432-a-term-that-was-only-heard-of-is-granted.md), a handover puts its term in the record again, as hearsay.
