# Bug 740: with lanes, overload adds control traffic (open)

- **Found by** [a run among 2,000 real validators](../many-machines.md), where it nearly tripled, mostly in wishes and grants.
- **Cause:** Not traced. Leaves probably take late feeders for failed ones, and look for others.
- **Test:** `overloaded_lanes_send_little_more_control_traffic` (marked). Among 40 simulated nodes it rises from 570 to 695 packets a second in a run of 2 s, and to 825 in one of 4 s.
- **Tried:** Nothing, for want of time.
- **Under the law** the test has 344 packets a second against 260. Its run ends before most nodes have a grant. Hurrying no status behind a queue saved about 12 to 30; most of the rest are shreds that peers ask for as evidence, and wishes.
