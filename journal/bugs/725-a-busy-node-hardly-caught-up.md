# Bug 725: a busy node hardly caught up (partly fixed)

- **Found by** the trials, and again by the simplex example: with 8 MB blocks and 15% loss, on two cores of a loaded machine, its fourth validator had not caught up after 60 s in five runs of six.
- **Cause:** Repair's slow start runs backwards whenever packets have waited 10 ms in the socket. On a busy processor every block does that, however little is repaired. A trace showed repair at 55 Mbit/s beside 600 of live traffic. In a second trace the gauge saw no harm in any sample.
- **Fix:** Unless a buffer has overflowed or sets have fallen short in the last second, repair gives way only until it is half of the live traffic (`Gauge::for_requests`). A measured limit, and the slow start of a new process, still bound it.
- **Test:** `a_node_whose_processor_is_busy_catches_up_at_a_third_of_the_chains_pace_and_stays_on_time`. With the kept share at zero it failed: 10 missed blocks came, against 19. The example passed six runs of six, and caught up in 14 to 24 s. The trial `power_cuts` was not run again.
- **Cost:** Such a node and the peers that serve it spend more of their time on repair until it has caught up.

| tried in the example, one run each | MB repaired in the first 9.5 s |
| --- | --- |
| no change | 66 |
| not counting the packet thread's sleep as backlog | 45 |
| a backlog counts from 120 ms | 194, but the node became full |
| a quarter of the live traffic is kept | 146 |
| half is kept (chosen) | 291 |

**Still open.** With 0.17 of a core in that test, in place of 0.22, the fix changes nothing: 13 blocks come. A node with half of the processor that it needs completed 1 block of 19 (`a_node_with_half_the_processor_that_it_needs_completes_a_quarter_of_the_blocks`, marked). Its socket presumably drops a part of every block, so it would have to be sent fewer. There was no time for that, or for a chain that is faster than the archive.
