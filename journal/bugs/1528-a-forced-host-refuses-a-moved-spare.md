# Bug 1528: a forced host refuses a moved spare

- **Found by** an independent test of the fixes of signing.
- **Seen:** As in bug 1349, but the spare's files had been moved to another disk. The handover was refused.
- **Cause:** A copied or lost record gives no time for its term, which then counts as the younger.
- **Under terms and fences:** A copied record keeps its time, and the log's instructions have that too, in `term_notes`.
- **Cost:** None.
- **What was left:** A term that `f09f8360` stored has no time. One that a signer reports has the time of the report, which may be after the force.
  To take those for older would let a replaced host hand over beside its successor.

## How it ended

The rule is gone. [A term's number is now its time](../failover.md), so a bid follows every term of an earlier release, and a handover is refused only if the bid is older than the old host's term.

**Test:** `a_takeover_works_again_after_any_interruption_or_wipe`.
