# Each lane was told the whole capacity

An independent test of networks found this. Four lanes kept to 60% of the figure, and a third to a half of their blocks were late.

**Cause.** The figure was that of the whole network.

**Fix.** It is divided by the number of lanes.

**Test.** `lanes_that_keep_well_within_what_they_are_told_are_on_time`.

**Cost.** A lane is not told of the room that quiet lanes leave, although it may still use it. On truly declared links, lanes that ignore the figure are still not held to their shares.
