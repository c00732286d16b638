# Bug 753: the trials asserted no times

- **Found by:** an independent review of the checks.
- **How it showed:** A trial passed with 38% of its pairs within 1 s.
- **Cause:** Its figures were judged only with `--benchmark`.
- **Fix:** They are always judged. So the trials need quiet cores, and stay out of CI, which they would make twice as long.
  The rule that a read of an archived block may end with `UNAVAILABLE` after syncs have failed was an excuse for bug 651, and is gone.
- **Test:** On a busy machine, `lost_disks` with `tiny_lanes` now failed for a missed figure alone.
- **Cost:** They fail on a busy machine.
