# Measuring Agave fairly

The aim is a twentieth of Agave's CPU. A harness that drove Agave badly would meet that aim unfairly, so each choice
below avoids overstating Agave's cost. The machine was busy throughout (load 50 to 150 on 32 cores).

**Two programs, not one.** Kestrel's lock file has `blake3` 1.8.9, and Agave was released with 1.8.5. One lock file
would change one side's versions, and go stale with each change of ours. So each side builds with its own, and a third
crate holds the work that they share.

**The trees' generator.** Agave has moved from ChaCha20 to ChaCha8, behind a feature that acts on shreds only an epoch
after it is turned on. A test bank in its first epoch would silently use the slow one. The slots therefore lie in the
second epoch, and every packet that the process relays is checked against ChaCha8 trees computed apart from it.

**Thread pools.** Idle `rayon` workers spin, and are charged for it. At median stake the validator's default pools
cost 2,551 to 2,664 ms a block, and pools of 1 and 6 threads 2,454 to 2,464. An operator may choose either, so both are
measured, and the ratio that we quote is against the cheaper.

**Work done ahead.** Agave computes trees for shreds that have not come yet, and may still have a backlog when the
last packet is sent. So it is warmed with five blocks, and its clock is read when it has gone idle, both before and after.

**A mistake against ourselves.** The first harness gave Kestrel's verifier packets that were cold in the CPU's cache and
kept a whole block of results, while Agave's were freshly copied and dropped. It read 23 ms. With the same treatment
it reads 11 to 13.

**A process that drops work looks cheap.** As the node with the most stake, Kestrel fell behind on the busy machine, and
its 485 ms would have been a ratio of 7.3, with 23 of 25 blocks failed. The table now gives no ratio where a block
failed.
