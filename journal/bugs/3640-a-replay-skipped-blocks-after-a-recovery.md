# 3640. After a recovered live copy, a replay skipped final blocks in silence

**Found** by an independent test of the fixes of 3303 and 3005.

**Cause.** The recovery begins the chain after the segments that the copy has missed. Those blocks did not count as forgotten, so the node passed for a late joiner, whose replays begin at its start.

**Fix.** If a lane has forgotten anything, and is to fill in its start's parent, that parent counts as gone.

**Tests.** `no_replay_passes_over_the_blocks_that_a_node_which_has_forgotten_is_still_to_fill_in`, and `cases/tools/3640_…`.

**Left.** A recovered folder that may forget, and has never done so, still passes for a late joiner until it has filled the gap.
