# 1234. A coming start left a silent gap

**Seen** on real processes, by an independent tester. A subscriber that resumed before a wiped node held its start got a gap in its roots, and no error.

**Cause.** The fix of bug 1112 checked only a start that was rooted when the subscription began.

**Fix.** In a lane that has no root yet, the subscription makes the same check at the first `rooted`. So it does not matter when the start is named, or whether another replaces it.

**Test.** `a_subscriber_is_told_of_that_gap_also_if_the_start_comes_after_it_has_subscribed`, seen to fail without the fix, and `just bugs -k 1234`.

**Cost.** None.

**A last root in slot 0.** `from_slot = 0` has always asked for whatever the node has, and programs for `f09f8360` rely on that at late joiners. It cannot also say that a root was seen.
`from_cut` says that, with one lane too, and is checked. The guide now names it for this case.
