# Bug 1283: a stuck lane keeps a leaver heard (open)

- **Found by:** the author of the fix of [1052](1052-a-leaver-was-heard-again.md), of which this is the rest.
- **How it shows:** While one lane is stuck in an old epoch and opens new rounds, a transport delivers the votes of a validator that has left since.
- **Cause:** See that page.
- **Fix and test:** None yet.
