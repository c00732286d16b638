# A false limit lasts a second or two

The tests of [bug 1030](1030-loss-confirmed-a-false-limit.md) found this. If routes grow and begin to lose 15% at the same moment, two simulated runs of nine had blocks that took 1.8 to 1.9 s.

**Cause.** Until traffic has fallen, that looks just like a link that has shrunk. Meanwhile leaders keep to a false limit, and measure no loss.

On real processes on a very busy machine, one run of three kept a low limit at some node for the rest of the run, and refused two blocks of 60.

**Tried.** Passing over two slow laps left no refusal in five runs, but a lingering limit in three, so it was not kept. Sending more before the cause is known is what made networks collapse in bug 331.

**Test.** `longer_routes_that_begin_to_lose_packets_make_no_block_late`, which is marked.

**Closed** by [the control law](../law.md), in `ad204970`. The test is no longer marked.
