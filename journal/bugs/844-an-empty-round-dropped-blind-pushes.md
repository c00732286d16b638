# An empty round dropped blind pushes

A review of the code found this. With a tiny last set, a silent member lost a ninth of its pushes.

**Cause.** A round of no shreds stayed in its leader's queue, and the whole queue was dropped when its turn came.

**Fix.** Empty rounds are taken out at once.

**Test.** `a_tiny_last_set_costs_a_silent_member_none_of_its_blind_pushes`.

**Cost.** None.
