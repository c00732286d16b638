# Bug 1528: a forced host refuses a moved spare (partly open)

- **Found by** an independent test of the fixes of signing.
- **Seen:** As in bug 1349, but the spare's files had been moved to another disk. The handover was refused.
- **Cause:** A copied or lost record gives no time for its term, which then counts as the younger.
- **Fix:** A copied record keeps its time, and the log's instructions have that too, in `term_notes`.
- **Test:** `a_forced_host_hands_over_to_a_spare_whose_record_of_an_older_term_is_moved_or_lost`, and `just bugs -k moved_spare`, which fails without the fix.
- **Cost:** None.
- **What is left:** A term that `f09f8360` stored has no time. One that a signer reports has the time of the report, which may be after the force.
  To take those for older would let a replaced host hand over beside its successor. `a_forced_host_hands_over_to_a_spare_whose_older_term_an_earlier_release_has_stored` is expected to fail.
