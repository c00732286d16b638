# 2703. One unlucky set was blamed on the planner

**Seen.** With later waves off and 180 shreds a set, node 22 missed slot 5 on seed 1, where the planner gives a block a chance of just under 1 in 10,000. `f895d805` had one such miss in 80 blocks too, so the chance was thought to be near 1%.

**Trace.** The node had 127 of the 180 shreds of one set. The simulated links had dropped 28% of that set's packets to it, from all its senders alike, and nothing else was lost. The other nodes had 141 or more.
It was a draw of 4.8 deviations. The miss at `f895d805` was not traced.

**The planner is right.** At 15% loss, 28,400 sets brought a node 153.4 shreds each, with a deviation of 4.8, as independent losses would.

| sets with at most so many shreds | 139 | 137 | 135 | 133 | 127 |
| --- | --- | --- | --- | --- | --- |
| seen, on 24 seeds that include seed 1 | 100 | 32 | 14 | 5 | 1, which is this one |
| binomial | 104 | 32 | 9 | 2 | 0.02 |

| shreds a set | 168 | 172 | 176 | 180 |
| --- | --- | --- | --- | --- |
| blocks that missed a node, from slot 5 on | 17 of 180 | 2 of 180 | 1 of 180 | 1 of 4,000, on 100 fresh seeds |
| expected from the binomial | 25 | 2.9 | 0.25 | 0.4 |

**The test was wrong** to take that chance for none: it asked for no miss in eight blocks. It now allows one in 200, which include this block. That fails more often than the old test for any true chance over 1 in 2,000.
It also compares the planner's figure with the count, both ways, at a rate where misses are common.
