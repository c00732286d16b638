# An empty round dropped blind pushes

A review of the code found this. With a tiny last set, a silent member lost a ninth of its pushes.

**Cause.** A round of no shreds stayed in its leader's queue, and the whole queue was dropped when its turn came.

**Fix.** Such rounds are taken out of the queue at once.
This was held back at first, since `it_finds_the_loss_at_which_blocks_become_late` then failed. That was chance: the test later failed without it too, because of [bug 716](716-the-planner-was-too-hopeful.md).

**Test.** `a_tiny_last_set_costs_a_silent_member_none_of_its_blind_pushes` failed before.

**Cost.** None.
