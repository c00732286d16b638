# Statuses only while a set has stalled

## The problem

A node told eight partners every 25 ms while any block was arriving, and every 100 ms otherwise. Nearly all of that said that all was well. With small blocks it was over two fifths of the control packets,
and each status wakes its receiver for about 45 µs.

## The change

Partners get the quick rate only while a set has stalled, or pushes are coming. Otherwise two are told every 100 ms, which is needed because a node cannot miss what it has never seen.
Under heavy traffic all eight are told, or they would keep large sets for 400 ms. A whole block is echoed twice and not four times, idle partners are probed once a second, and three timers share one wake-up.
The parts were not measured apart, and processor time was not measured on real processes.

Each cell is `9cf64151` / after, simulated on seeds 7101 and 7102, on which nothing was tuned. No block was late. Packets are a second from the mean node, and statuses include echoes.

| scenario, nodes | statuses | all control | p99 or *struck*, ms |
| --- | --- | --- | --- |
| `promise` with 100 kB, 120 | 164, 152 / 28, 25 | 374, 357 / 225, 217 | 217, 165 / 218, 164 |
| `promise`, 120 | 325, 292 / 214, 143 | 708, 615 / 587, 451 | 196, 151 / 197, 151 |
| `sixteen-lanes`, 100 | 488, 464 / 283, 262 | 1,103, 1,072 / 882, 852 | 191, 192 / 194, 191 |
| `crash-at-peak`, 120 | 324, 326 / 197, 209 | 694, 667 / 556, 538 | *151, 148 / 150, 183* |
| `ambush`, 140 | 319, 323 / 121, 152 | 686, 694 / 461, 508 | *152, 265 / 151, 213* |

Large blocks at 15% loss save the least, since their lean margin leaves some set to the partners most of the time.

## What failed

- **Probing idle partners every 2 s.** When all paths grew from 20 to 60 ms, the stale round trips drew 1,403 needless shreds.
- **Leaving statuses unnumbered.** We had overlooked that the next status, 25 ms later, was what made a replay harmless. A status now carries a stamp.
- **Sending no quiet statuses** was not built. A node that saw nothing of a block would wait for its slot to end, and slots that follow consensus have no end.

A node that falls silent is now noticed up to 300 ms later.

## Tests that changed

All keep their names, faults and seeds.

| test | change |
| --- | --- |
| `a_block_that_is_unfinished_after_a_slot_goes_on_being_reported` | A set that was never seen is reported at least every 125 ms, and not every 25. A second case, with one shred seen, keeps the old limits. |
| `statuses_slow_down_once_the_waves_of_an_unfinished_block_have_ended` | The same two cases: the first has no quick status, and the second keeps the old limits. |
| `partners_that_have_died_are_replaced` | It watches 400 ms to see all eight partners, and ends as long after the deaths as before. |
