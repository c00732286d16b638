# Bug 1282: a mover without the epoch stays deaf (open)

- **Found by:** the author of the fix of [1032](1032-a-late-mover-stayed-deaf.md), of which this is the rest.
- **How it shows:** A validator that is cut off as an epoch changes its port stays deaf to votes if it lacks that epoch.
- **Cause:** See that page.
- **Fix and test:** None yet.
