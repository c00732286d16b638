# A lagging lane was repaired at once

A review of the code found this. An awaited block of a slow lane was asked for while its wave was arriving.

**Cause.** A broadcast counted as over if the peers' tips were beyond it, in any lane.

**Fix.** Another lane's tip says nothing of a slot that this node opened after that tip's.

**Test.** `an_awaited_block_of_a_lane_that_lags_is_left_to_its_wave` saw five requests before.

**Cost.** If such a block's wave has been missed, its repair waits for the usual delay.
