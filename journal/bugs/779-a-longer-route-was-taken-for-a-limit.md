# A longer route was taken for a limit

An independent test of networks found this. Paths grew by 20 ms, and leaders refused 29 of 50 blocks.

**Cause.** The gauge took any lasting delay for a queue, and the offered load for the limit.

**Fix.** A delay counts only near a rate that has lately done harm: sets fell short, a buffer overflowed, or the delay kept growing.
Sets are timed from their own first shred, since a slowed block would count as harm if timed from its slot.

**Tests.** `delays::longer_routes_*`. `peers_that_hold_their_answers_back…` asserted the bug for a whole panel, and now asserts the opposite.

**Cost.** Simulated on two seeds, with the rule off and on in one early build. Overloads are cut down to 30 nodes. Full sizes were not run.

| scenario | before | after |
| --- | --- | --- |
| paths 40 ms longer, refused of 50 | 28, 25 | 0, 0 |
| jitter of 80 ms and 15% loss, refused of 50 | 34, 28 | 0, 0 |
| `overstated-links`, p99 in ms; wire | 585, 607; 1.54, 1.51 | 606, 533; 1.54, 1.54 |
| `packet-limit` | 718, 833; 1.53, 1.55 | 731, 754; 1.55, 1.60 |
| `restart-at-the-limit` | 706, 696; 1.24, 1.14 | 891, 1,780; 1.29, 1.16 |

**Also tried,** on five seeds of `restart-at-the-limit`, which had 11 late blocks before and 10 after: harm that counts for 100 s had 7, but would keep a false limit as long.
Counting any short set had 12. A new process at first adopted a limit without its harm, and the test of restarts held on only 5 of 10 seeds.
Adopting the harm too, as the code now does, made that 2 of 10. The test wants 7.

**Why that test failed.** At nine tenths of a link, delay and harm each come and go, and seldom in the same lap. So nodes had no limit when one crashed, and the
restarted node's repair crowded out its live blocks. Now harm counts for 27 s, with or without a delay, and confirms a delay of the last 9 s. Repair keeps to a tenth
of the limit while sets fall short. The table above is from before these changes.

| rule | seeds of 20 that hold |
| --- | --- |
| delay alone, and repair yields | 16 |
| harm without a delay counts, and repair yields | 10 |
| that, for 27 s, with sets due after 187 ms, and a growth of 60 ms is harm | 15, but jitter is taken for a limit in 3 runs of 8 |
| the same without the growth, and harm confirms an earlier delay (chosen) | 14 |
| that, and one delayed lap is enough | 17, but one stall would then do |

The released rule held on 13. Most of these differences are within chance, and the final code holds on 8 of the test's 10 seeds.
Having repair yield to a harmless delay gave 3 of 10. Keeping a limit from rising while sets fall short made a mended node catch up too slowly.
So did having repair yield for 3 s after a shortfall (10.8 s, where 10 are allowed), and it now yields for 1 s.

With four times the load that 30 nodes carry, four seeds delivered 78 to 97% of the capacity, where the released rule delivered 89 to 103%. That was [bug 904](904-overload-delivers-too-little.md).

**What is left.** If sets fall short for another reason at about the time of a delay, the two are still taken for a limit: see [bug 1030](1030-loss-confirmed-a-false-limit.md).
