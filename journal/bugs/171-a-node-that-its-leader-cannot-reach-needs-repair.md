# 171: A node that its leader cannot reach needs repair

Found by an independent tester of the fixes of late blocks, on real processes. This bug is open, and no fix has been tried, for lack of time.

## How it showed

Among 20 nodes with 8 MB blocks, 10% loss and 5% of the paths broken, one or two nodes got a block by repair, 1.3 to 2.2 s after its last shred. The links had 550 Mbit/s, and `kestrel plan` asks for 454.
In the simulator that happens on 3 seeds of 16 at 460 and at 550 Mbit/s, on 1 at 700, and on none at 1,000. It was not seen without broken paths. In the one run that was checked, the late nodes were those that the leader could not reach.

## Likely cause

This has been read from the code, and not traced. Such a node seems down, and so is left to the last resort. Where the spare rate is scarce, that waits for the members that are up and for the leader's other slots
([bug 66](66-a-first-wave-starved-the-last-slots-later-waves.md)), and cannot carry a round of every set before the waves end.

## Tests

`late_blocks::a_node_that_its_leader_cannot_reach_is_on_time_on_links_that_the_planner_accepts` is expected to fail.
