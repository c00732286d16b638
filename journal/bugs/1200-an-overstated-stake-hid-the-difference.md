# Bug 1200: an overstated stake hid the difference

- **Found by** an independent test of the fix of bug 1031, which had caused it.
- **Seen:** A node with a zero too many in its own stake never said `OTHER_EPOCH`, although every peer differed.
- **Cause:** It weighed that very stake against them.
- **Fix:** Its own stake does not count if no peer has agreed with it for 15 s.
- **Test:** `just bugs -k 1200`, seen to fail without the fix.
- **Cost:** A sound node that hears only odd peers reports a difference, whatever its stake, as it did at `f09f8360`.
