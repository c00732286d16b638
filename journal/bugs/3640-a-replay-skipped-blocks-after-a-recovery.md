# 3640. After a recovered live copy, a replay skipped final blocks in silence

**Found** by an independent test of the fixes of 3303 and 3005.

**Cause.** The recovery begins the chain after the segments that the copy has missed. Those blocks did not count as forgotten, so the node passed for a late joiner, whose replays begin at its start.

**First fix.** If a lane has forgotten anything, and is to fill in its start's parent, that parent counts as gone.

**Tests.** `no_replay_passes_over_the_blocks_that_a_node_which_has_forgotten_is_still_to_fill_in`, and `cases/tools/3640_…`.

**The rest.** A recovered folder that had never forgotten still passed for a late joiner, and so did any whose client changed what it was to fill in.
The recovery now notes where each chain had begun, as `lost_from` in the instructions, and a start's parent from there on counts as gone. Older releases ignore that field, and drop it when they next write the instructions.
The test is `no_replay_passes_over_the_blocks_that_the_copy_of_a_node_which_had_never_forgotten_lacks`.

That has replaced the first fix, which also failed the replay of a true late joiner that had forgotten earlier slots and was filling in. The explorer showed that at seed 18691698372470.
The first fix's test had used such a joiner to stand for a recovered node. It now recovers a folder.

**Not chosen.** Counting every node that may forget and is filling in would have failed the replays of true late joiners.
