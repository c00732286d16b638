# An empty round dropped blind pushes (open)

A review of the code found this. With a tiny last set, a silent member lost a ninth of its pushes.

**Cause.** A round of no shreds stayed in its leader's queue, and the whole queue was dropped when its turn came.

**Tried.** Calling `drop_ended_rounds` at the end of `push_blindly` passes the test. It is held back, since `it_finds_the_loss_at_which_blocks_become_late` then
has only five of eight blocks late at 60% loss, and wants six. That test, or the planner, must first allow for blind pushes.

**Test.** `a_tiny_last_set_costs_a_silent_member_none_of_its_blind_pushes`, which is marked.
