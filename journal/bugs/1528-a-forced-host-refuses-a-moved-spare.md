# Bug 1528: a forced host refuses a moved spare (open)

- **Found by** an independent test of the fixes of signing.
- **Seen:** As in bug 1349, but the spare's files had been moved to another disk. The handover was refused.
- **Cause:** A copied or lost record gives no time for its term, which then counts as the younger.
- **Fix:** None yet.
- **Test:** `just bugs -k 1528` is expected to fail.
