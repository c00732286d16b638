# Bug 1285: a ring through an earlier release (open)

- **Found by** the author of the fix of [744](744-a-withheld-feed-makes-a-ring.md), of which this is the rest.
- **Seen:** Followers can feed each other in a ring if one of them runs `f09f8360`.
- **Cause:** That release passes no `Trace` on, and a trace that is dropped looks like one that has gone up to a validator.
- **Fix:** None was built. A follower could take a deeper feed only if its trace is acknowledged from the top. That needs a new message, and would refuse every sound feed through the older release, just when the follower's own is withheld.
- **Test:** `no_ring_forms_through_a_follower_of_a_release_that_passes_no_traces_on` is expected to fail.
