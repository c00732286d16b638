# 935. An old start took back a true one

**Seen** on real processes at `f09f8360`, by an independent test of the core. A `StartFrom` that was behind the root in one lane replaced the awaited start of another.

**Cause.** The fix of [bug 774](774-an-old-cut-took-back-a-true-root.md) covered `last`, and not starts.

**Fix.** Such a call counts as `SetRoot`, by the same rule.

**Tests.** `a_start_that_is_behind_the_root_in_one_lane_replaces_that_of_no_other`, and `just bugs -k 935`.

**Cost.** None is known.
