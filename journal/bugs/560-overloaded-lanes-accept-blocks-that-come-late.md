# 560. Overloaded lanes accept blocks that come late or never

This bug is open. Its cause is narrowed down but not proved, and it has no test.

## How it showed

Four real nodes on a busy machine led four lanes of 8 MB every 200 ms, with declared links of 10 Gbit/s and no fault.
Leaders accepted 274 of 328 blocks, and 455 of their 822 copies were over 3 s late or never came.

## What the counters say

These are sums over the four nodes, for that run and for one at half its block rate. Each was run once, at a different time.

| | overloaded | half the rate |
| --- | --- | --- |
| accepted | 125 MB/s | 76 MB/s |
| copies over 3 s late or lost | 455 | 0 |
| packets sent | 14.34 million | 10.48 million |
| sent and never received | 4.04 million (28%) | 1.06 million (10%) |
| `socket_drops` | 107,921 | 27,607 |
| missing packets for each of those | 37 | 38 |
| `errands_refused`, `wishes_refused` | 0 | 0 |
| `unrelayed_shreds` | 461,108 | 0 |
| `relayed_shreds` | 2.27 million | 1.85 million |
| `first_wave_shreds` for each signed set | 224 | 199 |
| `direct_shreds` for each signed set | 189 | 51 |
| `lap_shreds` for each signed set | 44 | 23 |
| `blocks_over_capacity` | 37 | 0 |

The largest loss is at the receiving sockets. The steady ratio suggests that the kernel counts a whole coalesced batch as one drop, so `socket_drops` makes a loss of 28% look like 1%.
Relays also gave up about a sixth of their shreds. That counter does not say whether the link or a budget had no room.

## What is ruled out, for that run

- **The gauge is not blind.** The driver passes socket drops on to it, and all four leaders refused blocks as over capacity. One leader's log names 3.4 to 6.3 MB a slot for a lane.
- **Heads' budgets refused nothing,** and no wish was refused. Neither rules out the budget behind `unrelayed_shreds`.
- **It is not one slow node.** All four dropped about as much.

Whether the sockets overflow from bursts or from a lack of processor time was not measured.

## Likely cause, from reading the code

1. **A block that exceeds its lane's share is still sent if the lane is free.** `Throttle::holds_back` times the lane by `Links::peak`, which leaves no margin.
   Four times the logged shares is 68 to 127 MB/s, and 125 were accepted.
2. **A turn is charged for fewer shreds than are sent.** `Links::of` assumes the shreds that the measured loss needs. Larger first waves, direct copies and laps are not charged.
3. **A failed block frees its lane.** `Turns::is_taken` stops waiting once shreds stop coming, so a new block competes with the repair of the last.

## Proposed fix, not tried

Charge a turn for the packets that its block really causes, against the capacity with its margins. Find out why sets have about 200 shreds on a path whose only loss is overflow.
Waiting for every unfinished block [has already failed](../turns.md).

## Not explained

Twenty real processes with 16 lanes and a restart had a p99 of 7 s, and a feed of 16 lanes had one of 2 s. Nothing yet ties either to this bug.
One run of the former, cut to 100 slots on six cores of a busy machine, was starved and was stopped before its report.
