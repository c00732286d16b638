# Bug 590: lanes that overload the processors are still late (open)

- **Found by** a test of the simulator.
- **Test:** `lanes_that_overload_the_processors_deliver_most_of_the_capacity_on_time` (marked), which demands 80% on every seed.
- **Cause:** Not found. The suspect was `limit_memory`, which destroys work whenever a timer is 25 ms late, so each of its steps was left out in turn.

| left out | % of the capacity on time, seeds 0 to 3 |
| --- | --- |
| nothing | 98, 71, 69, 91 |
| ending the leader's laps | 82, 71, 81, 69 |
| dropping the sets that are kept for pushes | 82, 85, 78, 92 |
| emptying unfinished sets | 85, 71, 72, 65 |

None passes, and each would cost memory, so none was kept.
