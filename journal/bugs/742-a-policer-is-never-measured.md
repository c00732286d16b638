# A policer is never measured (open)

An independent test of networks showed this on real processes. Behind undeclared policers, every block needs repair at a tenth of the link's rate.

**Cause.** Each set leaves leaders and heads in a burst, which a policer drops with no delay for the gauge to see. In the simulator, neither streaming the block nor `direct = false` helps.
Declaring the link does, even at twice its true rate.

**Tried.** No fix, for want of time. It needs a limit on the peak rate that falls while waves fail, and is kept only if that helped, or loss and withholders would slow everyone.

**Tests.** `blocks_are_on_time_behind_policers_that_nobody_declared`, which is marked, and `network/known_742_policed_links.py`.
