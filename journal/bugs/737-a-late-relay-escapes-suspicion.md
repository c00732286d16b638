# 737. A relay that withholds escapes suspicion by sending late (open)

The threat model listed it. A relay is judged by the shreds that have come 450 ms after the slot, whether or not their sets still had a use for them.

No fix was built, for want of time. Counting only the shreds that come soon after a set is rebuilt was thought through. The test's relays are about 250 ms late, and an honest relay across the world can be as late.
So the limit must follow each relay's distance, and needs runs on the simulated world to show that it frames nobody.
But a relay decides its own distance, since it can answer probes as late as it sends shreds. It then does all that an honest relay across the world does, and no receiver can tell the two apart.

`relays_that_send_only_when_their_shreds_are_of_no_more_use_are_voted_out` is expected to fail.
