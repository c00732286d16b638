# Bug 1520: a signer completed a void handover

- **Found by** an independent test of the fixes of signing, on real processes.
- **Seen:** A spare died during `take-over --from`, and a third host that signs by itself was forced. The spare became the validator unasked once its signer connected.
- **Cause:** Since the fix of bug 1346, the record has the successor's term at once. A node took its signer's report of a term for a grant.
- **Fix:** A host does not enter its own next term on a report. It stands by until `take-over` is run again, as the guide asks after an interruption.
- **Test:** `a_signer_does_not_finish_an_interrupted_handover_unasked`, and `just bugs -k 1520`.
- **Cost:** The validator of term 1 needs a plain `take-over` if it has lost both its folder and its record.
  After an interrupted handover, a third spare needs `--force` even on the same signer, which cannot know whether the successor signs by itself.
- **Limit:** A host that has missed earlier terms too still goes by the report, since it could not bid for that term.
