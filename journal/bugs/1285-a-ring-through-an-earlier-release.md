# Bug 1285: a ring through an earlier release (open)

- **Found by:** the author of the fix of [744](744-a-withheld-feed-makes-a-ring.md), of which this is the rest.
- **How it shows:** Followers can feed each other in a ring if one of them runs `f09f8360`.
- **Cause:** See that page.
- **Fix and test:** None yet.
