# Bug 1523: a forgotten host takes the traffic (open)

- **Found by** an independent test of the fixes of signing.
- **Seen:** An epoch listed a validator at a new host. The former one, which lacked that epoch, started again, against the guide. The validator then got none of 20 votes, and stopped signing. Before the fix of bug 1282 this did no harm.
- **Cause:** The former host's announcement ranks below every other, but a validator at its listed address makes none. So the members move it, and tell it of a twin.
- **Fix:** None yet.
- **Test:** `just bugs -k 1523` is expected to fail.
