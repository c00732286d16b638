# 2501 and 3011. Stalls and a busy machine lowered the capacity

**Found** with the script of bug 583 on a crowded machine, and traced by an independent test of the system's limits. After a busy spell, all six nodes told 5 MB/s of 75, and still did 15 s later.

**Cause.** On clean paths, short sets and queued bursts make 25 ms of queue enough for a first grant (`is_suffering`). One stall gives all three. The grant was then the traffic of the moment, and stood for 20 s after the last stall.
[False times](3407-a-stall-in-mid-read-passed-for-a-queue.md) may have had a part.

**Fix.** A node knows when its timers have run over 25 ms late. For a second after that, `is_suffering` does not hold.
A grant that was last cut in such a second ends once the node has carried 0.7 of the same load for 2 s, with no strain and nothing held back. Under a lighter load it stays, since the processor may be a true limit.

**Tests.** `a_grant_from_a_busy_spell_ends_once_the_same_load_is_carried_and_stays_under_a_lighter_one`. Only the script covers the first rule. The capacity stayed over 73 MB/s throughout, both with pauses and with 40 busy loops, in one run each.
The released program told 5.0 and 9.2 on the same machine.

**Tried.** Deleting `is_suffering` also passed the script. But `leaders_of_an_overloaded_network_are_told_a_rate_that_it_does_carry` then failed in four of six builds that differed only in small ways, and with the rule it passed in three of three.
That is one seed. The rule holds only on clean paths, so four `clean-link` cells of the grid were run on the fresh seed 777. Those at 0.9 were the same without it.
At twice the capacity, one lane had 95.1 and 97.2% on time with it, and 85.2 and 100% without. Sixteen had 100 and 86.9%, against 100 and 88.2%. That decides nothing, so the rule stays. Ending every grant after a few calm seconds was not run: the grid's second overload would then begin like its first, with most blocks late.

**What is left.** A node that ran on time while most of its peers stalled keeps a false grant for 20 s. The threshold of 0.7 was not tuned.
With 80 ms of jitter on a crowded machine (the script of bug 780), a grant still comes and stays. Run side by side, the released program refused 37 to 40 blocks of 100, and this one 30 to 53. Each passed once on a calmer machine.
