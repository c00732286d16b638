# 1303. An empty tip hid a gap

**Seen** on real processes, by an independent test of the core. A subscriber had seen a root in lane 0, and none in lane 1. Its node was wiped, and started from a later cut. Lane 1's first roots were left out with no error.

**Cause.** Each empty tip accepted any start, although the other tips showed that the subscriber had followed the chain.

**Fix.** A cut with any tip is owed every later root in all lanes.

**Test.** `a_subscriber_that_resumes_from_a_cut_is_told_of_a_gap_in_a_lane_where_it_has_seen_no_root`, and `just bugs -k 1303`.

**Cost.** At a late joiner, a subscriber that is cut off between the lanes' first roots gets `OUT_OF_RANGE`, and must subscribe from slot 0 again.
