# 3821. Under stripes, a member that could not send lost blocks when two neighbours crashed

**Fixed,** before any release had it. Found by an independent test of the changes for speed, on real processes.

**Cause.** While three members of a circle were silent, each was pushed only what a first wave may leave short. But under stripes a member that cannot send keeps its dead feeders, and so has little of a first wave.

**Fix.** Under stripes, blind pushes are as they were. Under relay maps the next map goes round the dead.

**Tests.** `a_member_that_cannot_send_needs_no_feeder_although_others_are_silent_too`, and the script.

**Cost.** Clusters with stripes gain nothing from the smaller blind pushes.
