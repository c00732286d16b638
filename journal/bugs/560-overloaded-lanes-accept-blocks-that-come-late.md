# 560. Overloaded lanes accept blocks that come late or never

The collapse is fixed. The aim of delivering 80% of what the cluster can carry is missed: it is about two thirds, and not all of that comes on time (bug 590).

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

## The causes

The simulator shows the same with four nodes at a fifth of their speed, which is the scenario of `lanes_that_overload_the_processors_are_slowed_and_what_they_send_arrives`.

| cause | change |
| --- | --- |
| Every lane sent at the members' whole pace, so four lanes came at four times that. Direct sets and copies ignored even a slowed lane's share. | A block takes its part of the pace, by the sizes of the lanes' blocks. |
| A node whose socket overflowed took the higher of its two rates for its limit, and a leader sends far more than it reads. The limit then needed 5 s to come down. | After such an overflow only the received rate counts. |
| A node that is run late kept the unfinished sets of one block only. With lanes that threw away the other arriving blocks, at every late tick. | It keeps a block's worth for each other lane, up to 48 MB. |
| Lanes' shares went by what the others had sent, which leaves out their refused blocks. So the shares added up to more than one. | A lane that is sending is taken to want a block in every slot. |
| Four nodes needed seconds to measure the loss, and until then sent all 256 shreds. The cap on that counted one lane's bytes. | They probe at the full rate until they know it, and the cap counts all lanes. |
| A lane's next block began 125 ms early, to allow for travel that a local network does not have. | With lanes, that follows the measured round trips. |
| A leader that was sending in one lane missed its turn in another. | It sends in as many as its own link carries. |

These are the MB/s that came within 1 s of leaving, on one seed, of 160 offered.

| build | on time | seconds of the run |
| --- | --- | --- |
| before | 3 | 3 to 7 |
| the part of the pace, the received rate and the cap | 3 | 3 to 7 |
| all but the last two changes | 32 | 3 to 7 |
| all but the shorter overlap | 23 | 3 to 7 |
| the same | 29 | 2 to 6 |
| that, without the received rate | 14 | 2 to 6 |
| that, without room for the other lanes' sets | 10 | 2 to 6 |
| that, with the old shares | 12 | 2 to 6 |
| all changes | 41, 44 | 3 to 6, 6 to 9 |
| that, with the old overlap | 28, 44 | the same |
| that, with the new overlap and a pace a ninth faster | 39, 39 | the same |

The five rows from "all but the shorter overlap" on also had that faster pace, and counted unfinished blocks towards a lane's usual size. The faster pace lost, and was one factor in `fastest_pace`.

Once the processors had mended, leaders still refused blocks for 2 to 4 s, on four seeds. A node reported an overflow for 3 s, and no leader tries a faster pace meanwhile.
With 1 s, no block was refused after 2 s on any of them. That has a price during the overload: 35, 38, 37 and 32 MB/s came on time, and not 42, 43, 37 and 33. The other figures here lack this change.
All those are with the simulator's earlier, lower costs. With its measured ones, the share of the told capacity that came on time was 97, 90, 71 and 100% with 1 s, and 84, 82, 80 and 73% with 3 s.
A pace that is 15% slower gave 83, 77, 85 and 82%. Every copy came within 3 s in all twelve runs.

The real trial ran on six cores of a busy machine, once before and twice after.

| | accepted | copies over 3 s late or lost | those were published in seconds | p99 |
| --- | --- | --- | --- | --- |
| before | 74 MB/s | 280 of 498 | 1 to 16 | 10.1 s |
| after | 113 and 102 MB/s | 41 of 744, and 38 of 675 | 1 to 3, in the second run | 2.8 and 2.3 s |

## Wrong guesses

We had blamed the turns: that they were timed without a margin, were charged for too few shreds, and were freed by a failed block. None of those rules changed.

## What is left

- The same nodes carry 64 MB/s of streamed blocks, so the 43 MB/s that leaders send are two thirds. A measured limit is used to 72%, and the simulator charges a leader for coding the blocks that it refuses.
- The blocks of an overload's first second are accepted before anything is measured, and come late.
- **Bug 590.** On a later build, 60, 71, 86, 86, 80 and 94% of the told capacity came on time, on six seeds. The rest came within 3 s.
  The test's demand for 80% on time had passed by luck. It is now a marked test of its own, `lanes_that_overload_the_processors_deliver_most_of_the_capacity_on_time`, with the same scenario and limit.
  Letting a late node keep six times as many sets for its wards did not help: 45 to 89%.
- A scenario cannot lower its load, so the test has the processors mend instead.
