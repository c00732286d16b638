# Bug 1201: a refused force stopped the validator

- **Found by** an independent test of the fix of bug 893, which had caused it.
- **Seen:** After `take-over --from --force` with a mistyped floor, both hosts stood by.
- **Cause:** The floor was checked after the handover.
- **Fix:** It is checked first.
- **Test:** `just bugs -k 1201`, seen to fail without the fix.
- **Cost:** None.
