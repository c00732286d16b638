# 805. Many lost blocks were never fetched

**Seen** on real processes at `f09f8360`, by an independent test of the operator's tools. Four lost blocks came back from a follower, and a hundred never did.

**Cause.** The search widens once one slot has stalled for 3 s. Lost blocks take turns of 1 s, so with many of them the stall lapsed.

**Fix.** The block whose stall is being timed keeps its turn.

**Tests.** `the_search_for_lost_blocks_goes_beyond_the_members_although_they_are_many`, and `just bugs -k 805`.

**Cost.** One more open request.
