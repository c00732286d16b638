# 1074. Second versions beyond a peer's budget of comparisons were dropped

**Seen** on real processes, by an independent tester. About 260 of 400 were reported.

**Cause.** A shred that may be of a held block was left to a comparison that had been refused.

**Fix.** It waits in memory until its sender's budget has room, and a stop keeps it as a witness. Keeping it at once would let any member have a witness written for each set of the archived history.

**Tests.** `shreds_beyond_their_senders_budget_of_comparisons_are_compared_later`, which fails without the fix, and `just bugs -k 1074`.

**Cost.** Up to 8 MB of memory, for 4,096 shreds. Beyond that, the sender with the most loses one.
