# 171: A node that its leader cannot reach needs repair

Found by an independent tester of the fixes of late blocks, on real processes. The first fix only made it much rarer: 2 of 60 fresh seeds were late, where 15 had been.

## How it showed

Among 20 nodes with 8 MB blocks, 10% loss and 5% of the paths broken, one or two nodes got a block by repair, 1.3 to 2.2 s after its last shred. The links had 550 Mbit/s, and `kestrel plan` asks for 454.
In the simulator that happened on 3 seeds of 16 at 460 and at 550 Mbit/s, on 1 at 700, and on none at 1,000. It was not seen without broken paths.

## Cause

Such a node seems down, and so is left to the last resort. At a scarce spare rate its one round takes 650 ms, and the last resort lasts 450. The traces showed three ways in which it got still less:

1. It was left out of the waves for the members that were up, though sharing them costs the leader nothing (seeds 5 and 9).
2. The spare rate lay idle for up to 400 ms before the last resort, although no answer could come from that node (seed 10).
3. Those waves carried nearly all the sets until the end, and it never got the few others (seeds 29 and 35).

## Fix

Only where the spare rate is scarce, which is under about 670 Mbit/s for 8 MB blocks: a member that is put off shares the others' waves. The round for one that has long been silent begins when the first wave ends.
And in the last resort it is not put off by a wave that has 70% of the sets anyway.

In both seeds that are left (115 and 129), one leader has two slots in a row and both fail widely. The second slot's waves then take the spare rate, and the first slot's round stops at about 60 shreds a set.
Left to try: a spare rate above 35% of the link for recipients that are in one leader's waves alone. That means changing the budgets of R6.

## Tests

`late_blocks::a_node_that_its_leader_cannot_reach_is_on_time_on_links_that_the_planner_accepts` has seeds 5, 9 and 10, which were late without the fix. `…_on_every_seed` shows what is left, and is expected to fail.
The rules were chosen on seeds 1 to 100, which were all on time in a trial build that also had one of the dropped rules of bug 66. The third rule has no test of its own.

## Cost

The scenario sends 2.02 bytes for each byte, where it sent 1.95. Dead members are sent the whole of their round, which the end of the waves used to cut short.

## Failed tries

Of seeds 1 to 60:

- Sharing, with an early last resort only once all members that are up have the block, left 2 late.
- Adding the early round to that left 1, and so did having every unfinished member share that round too.

## Review

An independent tester saw no regression on real processes with 20 nodes and broken paths, and found the split test as strict. Runs with blocks of 2 MB were inconclusive: both builds failed
on the overloaded machine, and the new one did somewhat worse in both pairs.

## Outcome

Closed since [partners replaced the later waves](../recovery.md), after which it no longer showed. `a_node_that_its_leader_cannot_reach_is_on_time_on_every_seed` now passes, and lost its mark in `2442f33e`. Its seeds were [cut from 400 to 30](../promises.md).
