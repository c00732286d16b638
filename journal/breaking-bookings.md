# An attempt to break bookings

A model that wrote none of [the bookings](bookings.md) or [the failover](failover.md) tried to have a slot signed twice, and to get a healthy validator stuck, as an operator with bad luck might.
It read the code, and ran real processes on one crowded machine, in a network namespace.

## What it found

| finding | found by | outcome |
| --- | --- | --- |
| Under consensus, a keeper that runs on its spare forgot its bookings at each restart. **A slot was signed twice,** within the stated assumptions. | reading, and then a script | [fixed](bugs/2200-a-restarted-spare-forgets-its-bookings.md) |
| After a spell of fast clocks, the keepers refused every slot until the time had caught up. | the same | [fixed](bugs/2201-a-fast-clock-bars-the-slots-that-it-skips.md) |
| A keeper restarted with the right time. Ten seconds later its clock and the wiped leader's went back 15 s, and **a slot was signed twice.** The threat model named only a clock that is set back at the restart. | the same | The limit is now stated in full. A keeper without a disk cannot tell this from having booted on a fast clock, for which it must not idle. |
| The guide's step that makes a spare the only host changed its default `terms_dir`, and so left its keeper's file behind. | reading | The step now keeps the directory. |
