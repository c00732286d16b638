# Bug 1250: a hung data disk stops a handover

- **Found by** an independent test of the fix of bug 1208, which had caused it. It shows on `f09f8360` too.
- **Seen:** With the old host's data disk frozen, `take-over --from` timed out, and both hosts stood by.
- **Cause:** The writer of terms answered only after it had written the copy in `DATA_DIR.terms`.
- **Fix:** The copy has a thread of its own, and an answer waits for it for at most 500 ms.
- **Cost:** If that disk never wakes, only the first record has the handover.
- **Test:** `just bugs -k 1250`, seen to fail without the fix.
