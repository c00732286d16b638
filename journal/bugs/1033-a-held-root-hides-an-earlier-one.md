# 1033. A named block whose parent nobody sent kept an earlier root from being fetched

**Seen** on real processes, by an independent test of the fix of bug 245.

**Cause.** The other named roots were probed only while nothing was known of the latest one.

**Fix.** They are also probed once tracing the latest has stood still for 1 s. Roots that lead to a block on the trail are left out, or they would take every turn.

**Tests.** `a_right_root_is_found_although_held_blocks_without_a_parent_were_named_after_it` and `just bugs -k 1033`. Both fail without the fix.

**Cost.** Up to 16 more requests for headers a second while tracing stands still.
