# Bug 1075: the last release misread runs of lost segments

- **Found by:** an independent test of the tools for operators.
- **How it showed:** After going back to `f09f8360`, `inspect --verify` named objects whose loss had been accepted.
- **Cause:** A checkpoint has a run of lost segments as its two ends. That release takes them for two segments, and its next checkpoint forgets those between.
- **Fix:** An entry repeats each run. That release moves it to its index, where a later start finds it. A segment with pages that may yet be freed ends a run, since that release must know to leave it alone. No test shows that part.
  Listing all would add 10 MB to every checkpoint for each million lost segments.
- **Test:** `tools/going_back_forgets_lost_segments.py`, which failed without the fix.
- **Cost:** 56 bytes of the checkpoint for each run.
