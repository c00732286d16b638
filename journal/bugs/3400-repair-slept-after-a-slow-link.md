# 3400. Repair slept for tens of seconds after a slow link had mended

**Found** by an independent test of the system's limits. A node whose link had 1 Mbit/s for 8 s then sent no request for 11 to 42 s.

**Cause.** Repair's pace was charged in time, at the rate of the moment. Under a small grant one request cost 16 s or more, and that stood when the grant rose.

**Fix.** When the rate rises, a debt of over 2 s is paid that much sooner (`RateLimiter::speed_up`). A round that waits for such a debt looks again after 500 ms.
The same mistake was in the share for doubtful blocks, the turns to outsiders, and the server's common budget. All are mended.
The pacers of pushes and laps charge one packet at a time, and the lanes' accounts were in bytes already.

**A fall of the rate does not lengthen a wait.** With a debt in plain bytes it would: the server's burst of 60 ms at 250 Mbit/s would take 150 s at 0.1, although those bytes have long left. This was reasoned, and not run.

**Test.** `paces::repair_goes_on_within_seconds_once_a_very_slow_link_has_mended`. It does not cover the server's budget by itself.

**Tried first:** shortening every debt. Under overload repair's rate swings between a tenth of the grant and all of it, so debts were paid at the highest rate. Three seeded tests of overload failed in a build with that
and with [new weights](3406-one-liar-turned-off-the-law.md), and the two were not told apart. The 2 s are what the aim of 3 s leaves beside the law's own second.

**What is left.** A node may still wait 2 s after its grant has risen.
