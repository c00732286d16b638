# Bug 652: starved leaders of lanes take blocks that do not arrive (open)

- **Found by** the trials, on a saturated machine.
- **Test:** `what_starved_leaders_of_lanes_take_arrives` (marked) has nearly the same figures in the simulator: leaders take 170 blocks of 240, and from 5 s on 27% of their copies arrive.
- **Cause,** there: the gauge is blind in two ways at once. It takes 120 ms without a probe for a pause in the traffic, and a rate below 1/64 of the declared link for a stall. With links of 1 Gbit/s in place of 10, everything is on time from 5 s on.

| tried | blocks taken | copies on time from 5 s on |
| --- | --- | --- |
| no change | 170 | 6% |
| no pause while the socket has had a backlog since the last probe | 171 | 7% |
| no least rate after 480 ms behind the socket | 170 | 6% |
| both | 131 | 90% |
| both, and such a backlog counts as an overflow | 126 | 84% |
| the same, with half as much processor time | 122 | 0% |

None was kept. Both rules exist so that a stall makes no leader refuse small blocks, and a stall that begins during a backlog would pass for starvation. The next step is the fourth row, counting only the time for which the thread ran, and a test of it with stalls on real processes.
