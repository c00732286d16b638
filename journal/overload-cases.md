# The cases of overload, and the figures before the control law

Three designs for overload ([1](overload.md), [2](congestion.md), [3](turns.md)) each passed the cases that were written after them. So the cases for the fourth come first.
They are in [`scenarios/overload`](../scenarios/overload), and [`delivery.rs`](../crates/check/src/report/delivery.rs) defines the figures. This page has what the old detectors make of them.

Every figure is from the simulator, on **one seed**, so single cells may move a good deal. The grid and the harmless cases are of commit `1b3b67d2`, built with the dev profile:

    just overload grid --seeds 11        # about 30 minutes of one core
    just overload harmless --seeds 11    # about 8

The capacities are from `just overload capacity`, on seed 1, with the protocol of `cbcb72c8`. The step of that search is 3.3%.

## What they show

- **Behind a policer nothing is ever refused.** At four times the capacity, under 1% of the signed bytes are on time. `policed.toml` with a heedless client signs all of its 16.6 MB/s, and none of it comes within 1 s.
- **One lane is otherwise nearly right after 3 s,** at 94% or more. Its first 3 s at four times the capacity are 0 to 59% on time.
- **Sixteen lanes are not.** Outside the policer, 15 to 46% of the signed bytes are on time at twice the capacity, and 3 to 38% at four times. Three of the limits fail already at 1.2 times, without one refusal.
- **Control traffic** is up to 3.25 times that of the calm before. But it is already 1.06 to 1.40 times at 0.9 of the capacity, with no overload, because the calm has 0.4. To meet the aim of 1.2, control must stop growing with the load.
- **Fifteen of the 31 harmless runs miss an aim.** Routes that grow by 60 ms or more hold blocks back, or lower the advice. Three slow nodes raise the others' p99 ninefold, and a returning node by 42 to 71%.

## The setting

There are 24 nodes of equal stake, 30 ms apart, with 15% loss and links that are declared as 1 Gbit/s. Blocks are handed over whole. One lane has slots of 100 ms, and 16 lanes of 200 ms.

| limit | | capacity with one lane, MB/s | with 16 |
| --- | --- | --- | --- |
| short-queue | 60 Mbit/s, a queue of 100 ms | 1.96 | 1.83 |
| long-queue | the same with 1 s | 1.61 | 1.77 |
| clean-link | a queue of 100 ms, and 1% loss | 2.62 | 3.19 |
| packets | 6,000 packets a second | 1.56 | 1.72 |
| policer | 60 Mbit/s, with a burst of 20 ms | 0.84 | 0.90 |
| processors | 3% of one core | 2.30 | 1.72 |

These are low beside what the links carry, since the p99 passes 300 ms well before they are full. That is why "of capacity" can pass 100%, and why the policer's real overload begins only at twice its figure or more.
**A new design must search again first.** The command raises the recorded capacities, and with them every load of the grid.

## The grid

A case is `limit/lanes/load`. The client is heedless. The load is 0.4 for 3 s, high for 8 s, 0.4 for 5 s, and high again for 4 s.
The three shares are of the signed bytes within 1 s of their signature. "Of capacity", the p99 from the last byte, and "control" are for the last 5 s of the first overload, like "then".

The aims are 99% then and the second time (*late*), 90% of the capacity or of a lower load (*bytes*), *control* within 1.2, *recovery* within 2 s, and nothing *refused* at 0.9. A recovery of "never" took over 5 s.

| case | first 3 s | then | second time | of capacity | p99, ms | refused or cut | control | on time after, ms | missed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| short-queue/1/0.9 | 100% | 100% | 100% | 100% | 208 | 0 | 1.29 | 0 | control |
| short-queue/1/1.2 | 100% | 100% | 100% | 120% | 671 | 0 | 1.47 | 0 | control |
| short-queue/1/2 | 45.8% | 100% | 89.2% | 136% | 753 | 34 | 1.96 | 0 | late, control |
| short-queue/1/4 | 0.2% | 100% | 86.6% | 144% | 894 | 70 | 1.94 | 0 | late, control |
| long-queue/1/0.9 | 100% | 100% | 100% | 100% | 203 | 0 | 1.27 | 0 | control |
| long-queue/1/1.2 | 100% | 100% | 100% | 120% | 544 | 0 | 1.35 | 0 | control |
| long-queue/1/2 | 96.2% | 100% | 100% | 156% | 570 | 24 | 1.92 | 0 | control |
| long-queue/1/4 | 58.8% | 100% | 100% | 168% | 872 | 67 | 2.02 | 0 | control |
| clean-link/1/0.9 | 100% | 100% | 100% | 100% | 186 | 0 | 1.33 | 0 | control |
| clean-link/1/1.2 | 100% | 100% | 100% | 120% | 174 | 0 | 1.39 | 0 | control |
| clean-link/1/2 | 75% | 100% | 92.5% | 152% | 976 | 26 | 2.02 | 0 | late, control |
| clean-link/1/4 | 23% | 100% | 100% | 136% | 615 | 75 | 1.89 | 0 | control |
| packets/1/0.9 | 100% | 100% | 100% | 100% | 193 | 0 | 1.24 | 0 | control |
| packets/1/1.2 | 100% | 100% | 100% | 120% | 220 | 0 | 1.34 | 0 | control |
| packets/1/2 | 54.4% | 100% | 100% | 148% | 679 | 21 | 2.02 | 0 | control |
| packets/1/4 | 0% | 94.7% | 94.3% | 144% | 1105 | 62 | 1.97 | 0 | late, control |
| policer/1/0.9 | 100% | 100% | 100% | 100% | 420 | 0 | 1.32 | 0 | control |
| policer/1/1.2 | 100% | 100% | 100% | 120% | 471 | 0 | 1.79 | 0 | control |
| policer/1/2 | 80% | 76% | 75% | 152% | 1991 | 0 | 2.02 | 0 | late, control |
| policer/1/4 | 0% | 0% | 0% | 0% | 3588 | 0 | 2.76 | 0 | late, bytes, control |
| processors/1/0.9 | 100% | 100% | 100% | 100% | 233 | 0 | 1.17 | 0 |  |
| processors/1/1.2 | 100% | 100% | 100% | 79.2% | 479 | 37 | 1.62 | 0 | bytes, control |
| processors/1/2 | 98.1% | 100% | 100% | 84% | 571 | 64 | 1.74 | 0 | bytes, control |
| processors/1/4 | 39.1% | 98.4% | 100% | 86.6% | 1193 | 89 | 1.91 | 0 | late, bytes, control |
| short-queue/16/0.9 | 100% | 100% | 100% | 100% | 203 | 0 | 1.40 | 0 | control |
| short-queue/16/1.2 | 98.9% | 99.9% | 100% | 119.9% | 516 | 0 | 1.73 | 0 | control |
| short-queue/16/2 | 65% | 44.8% | 63.5% | 89% | never | 3 | 2.04 | 200 | late, bytes, control |
| short-queue/16/4 | 18.5% | 28.1% | 13.3% | 72.7% | never | 216 | 1.79 | 200 | late, bytes, control |
| long-queue/16/0.9 | 100% | 100% | 100% | 100% | 194 | 0 | 1.32 | 0 | control |
| long-queue/16/1.2 | 99.1% | 70.8% | 100% | 85% | 7051 | 0 | 1.87 | 1000 | late, bytes, control |
| long-queue/16/2 | 59.6% | 39.9% | 53% | 78.5% | never | 9 | 2.08 | 200 | late, bytes, control |
| long-queue/16/4 | 15.6% | 3.5% | 1.5% | 11.9% | never | 164 | 2.56 | never | late, bytes, control, recovery |
| clean-link/16/0.9 | 100% | 100% | 100% | 100% | 208 | 0 | 1.35 | 0 | control |
| clean-link/16/1.2 | 97.2% | 51.8% | 95.5% | 62.2% | 4898 | 0 | 1.99 | 400 | late, bytes, control |
| clean-link/16/2 | 58.1% | 29.5% | 56.6% | 48.5% | never | 120 | 1.92 | 200 | late, bytes, control |
| clean-link/16/4 | 12.8% | 10.9% | 12.4% | 22.9% | never | 431 | 1.85 | 1800 | late, bytes, control |
| packets/16/0.9 | 100% | 100% | 100% | 100% | 192 | 0 | 1.33 | 0 | control |
| packets/16/1.2 | 97.2% | 99.9% | 99.9% | 119.9% | 780 | 0 | 1.74 | 0 | control |
| packets/16/2 | 64.7% | 46.2% | 62% | 92.4% | never | 1 | 2.05 | 200 | late, control |
| packets/16/4 | 17.7% | 19.1% | 21.8% | 51.1% | never | 181 | 1.84 | 1400 | late, bytes, control |
| policer/16/0.9 | 100% | 100% | 100% | 99.9% | 227 | 0 | 1.33 | 0 | control |
| policer/16/1.2 | 100% | 100% | 100% | 120% | 325 | 0 | 1.65 | 0 | control |
| policer/16/2 | 99.5% | 99.2% | 99.7% | 198.4% | 980 | 0 | 1.82 | 0 | control |
| policer/16/4 | 25.2% | 0.7% | 21.7% | 2.8% | 3271 | 0 | 3.25 | 1600 | late, bytes, control |
| processors/16/0.9 | 100% | 100% | 100% | 100% | 239 | 0 | 1.06 | 0 |  |
| processors/16/1.2 | 83% | 59.7% | 72.3% | 71.7% | never | 0 | 1.77 | 200 | late, bytes, control |
| processors/16/2 | 50.1% | 15.3% | 34.6% | 27.9% | never | 49 | 1.79 | 1400 | late, bytes, control |
| processors/16/4 | 26.6% | 38.3% | 42.2% | 84% | never | 398 | 1.38 | 1800 | late, bytes, control |

## Do no harm

The limit is the short queue, at 0.6 of its capacity; the last three cases have 0.8, and `third-lies` 0.4. The client heeds the advice, so advice that is too low shows as *cut* blocks.
Nothing may be refused, cut, *held* for over 200 ms, or *late*. A slow, starved or returning node may raise the others' *p99* by a fifth, and beside a hot lane it must stay under 300 ms.

| case | refused | cut | longest sending, ms | signed on time | p99, ms | against no fault | missed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| nothing-happens/1 | 0 | 0 | 7 | 100% | 148 |  |  |
| nothing-happens/16 | 0 | 0 | 3 | 100% | 149 |  |  |
| routes-20/1 | 0 | 0 | 8 | 100% | 205 |  |  |
| routes-20/16 | 0 | 0 | 4 | 100% | 217 |  |  |
| routes-60/1 | 0 | 0 | 8 | 100% | 339 |  |  |
| routes-60/16 | 0 | 0 | 289 | 100% | 398 |  | held |
| routes-150/1 | 0 | 14 | 107 | 98.4% | 2117 |  | cut, late |
| routes-150/16 | 0 | 0 | 633 | 93.8% | 3993 |  | held, late |
| loss-begins/1 | 0 | 0 | 7 | 100% | 254 |  |  |
| loss-begins/16 | 0 | 0 | 3 | 100% | 150 |  |  |
| pause-of-two/1 | 0 | 0 | 37 | 100% | 249 |  |  |
| pause-of-two/16 | 0 | 0 | 120 | 99.9% | 455 |  |  |
| third-complains/1 | 0 | 0 | 7 | 100% | 145 |  |  |
| third-complains/16 | 0 | 0 | 170 | 99.9% | 320 |  |  |
| third-stalls/1 | 0 | 0 | 7 | 100% | 148 |  |  |
| third-stalls/16 | 0 | 0 | 4 | 100% | 217 |  |  |
| loss-and-routes/1 | 0 | 17 | 123 | 99.9% | 919 |  | cut |
| loss-and-routes/16 | 0 | 0 | 272 | 100% | 443 |  | held |
| pause-of-all/1 | 0 | 0 | 7 | 100% | 148 |  |  |
| pause-of-all/16 | 0 | 0 | 3 | 100% | 149 |  |  |
| third-lies/1 | 0 | 0 | 79 | 86.6% | 2366 |  | late |
| third-lies/16 | 0 | 0 | 139 | 79.3% | 4363 |  | late |
| full-block/1 | 0 | 0 | 25 | 100% | 359 |  |  |
| full-block/16 | 0 | 1 | 65 | 100% | 109 |  | cut |
| hot-lane/16 | 0 | 0 | 193 | 98.7% | 1168 |  | late, p99 |
| slow-minority/1 | 0 | 0 | 81 | 96.7% | 1757 | 9.39 | late, p99 |
| slow-minority/16 | 0 | 1 | 169 | 98.2% | 1719 | 10.29 | cut, late, p99 |
| starved-node/1 | 0 | 0 | 87 | 100% | 573 | 3.06 | p99 |
| starved-node/16 | 0 | 0 | 4 | 100% | 282 | 1.69 | p99 |
| returning-node/1 | 0 | 0 | 9 | 100% | 265 | 1.42 | p99 |
| returning-node/16 | 0 | 0 | 4 | 100% | 286 | 1.71 | p99 |

## How the cases were chosen

- **The scripted consensus cannot judge an overload.** It roots blocks that were refused, and nodes then ask for them for ever. Blocks without parents would avoid that, but would leave out the repair of late parents and all catching up.
  So the simulator's clients now build on what was signed, and the script is rewritten as it is played. The checker still judges every promise. Real launchers share nothing but the script, and refuse those clients.
- **A queue of 2 ms passes what a policer with that burst would,** but no policer has so small a burst, and a longer queue gives itself away by its delay. Hence `policed`.
- **A `slow` fault on every node could not be the limit on processors,** because it takes the nodes out of every pair. Hence `validators.cpu_share`.
- **Slots of 200 ms for one lane were a mistake.** Its capacity fell from 1.96 to 1.28 MB/s, because a block then takes too long to cross even an idle link.
  Sixteen lanes keep them only because the simulator's time grows with the number of blocks.
- **The last signature is the start, and not the first.** A leader signs its sets as they leave, so a design could look good by sending slowly. The p99 from the last byte and `sending_ms` show that.
- **The checker had a flaw,** which `clean-link/16/2` showed. It accused nodes of ending unready although they had caught up, when their tips were on a fork past a root that they lacked. That is mended.

## Not covered

There is no figure for a vote's wait, since scenarios send no votes, and no case of a slow or hung disk, or of a leader that ignores its own node's refusal. Nothing here ran on real processes.
Whether the network can carry `third-lies`, whose liars also relay nothing, is not known.

## The commands

| command | runs |
| --- | --- |
| `just overload capacity` | a search for the highest steady load with a p99 under 300 ms, behind each of six limits, with one lane and with 16. It raises the figures in `capacities.json`, and never lowers them |
| `just overload grid` | each of those at 0.9, 1.2, 2 and 4 times its capacity, twice, with a rest between |
| `just overload harmless` | loads that the network carries, under faults that must not cause a refusal |

A pattern picks cases, as in `just overload grid policer/16 --seeds 7 8 9`. `--set blocks.client=heeding` changes a key in all of them, and `--commands` prints how to run each alone.
