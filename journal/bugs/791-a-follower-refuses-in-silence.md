# Bug 791: a follower refuses in silence

**Found** on real processes by an independent test of the clients. A follower on a losing fork refused 97 of its trusted upstreams' roots, and one with a fixed set took no epoch. Neither status said so.

**Cause.** Only a refusal at once was noted, and not one that followed a fetch. A fixed set governs every slot, so no epoch was ever offered to it.

**Fix.** The node follows each root that it was told to its outcome, and a refusal stands until a later one of that lane is rooted. An epoch with an end is news to a fixed set.

**Tests.** `a_follower_on_another_fork_says_that_it_refuses_its_upstreams_roots`, `a_follower_with_a_fixed_set_says_that_it_refuses_its_upstreams_epochs`.
