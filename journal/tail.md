# The tail is geography

**The problem.** The first version that ran (`6edae1b`) gave `promise.toml` a p99 of 216 ms against 139 for
one direct packet. The plan had been to spend redundancy on the last sets. Listing each block's p99 first
showed that this would gain nothing: in `ordinary.toml`, blocks from European leaders had a p99 of 117 to
148 ms, which is the speed of light, and the three from Asia had 237 to 243. The tail was not loss or
queues. It was shreds going from Tokyo to Singapore by way of Frankfurt.

A second effect made it worse. When 70% of shreds arrive, a node needs half of those sent, so it waits for the 71st
percentile of its paths, and with 30% of the relays outside Europe that percentile is a detour.

**What was tried.** Simulated, with `promise.toml` cut to 500 nodes, fanout 50 and 2 MB, over 40 slots so as
to see more leaders. The direct p99 is 153 ms. One run each, on one seed; the simulator is deterministic.

| | p50 | p99 | mean of the blocks' p99s | wire |
| --- | --- | --- | --- | --- |
| heads and relays by stake alone | 110 | 227 | 191 | 2.75 |
| heads from the nearest 25% of the stake (`6edae1b`) | 96 | 214 | | 2.75 |
| that, and a shortcut to up to a third of the nodes | 94 | 192 | 169 | 2.78 |
| that, and no relays in the farthest 25% | 71 | 190 | 161 | 2.79 |
| neither heads nor relays in the farthest 30% | 73 | 216 | 177 | 2.76 |
| that, and a shortcut to up to a tenth (`3e89c49`) | 71 | 199 | 165 | 2.79 |
| the same with a shortcut to a third | 71 | 204 | 165 | 2.80 |
| the same with the farthest 40% | 69 | 198 | 163 | 2.79 |

**Why not the fastest row.** Taking heads from the nearest quarter of the stake gives anyone near the
leader four times their share. A withholder with 9% of the stake, all in one region, would then swallow
36% of a set, inside the promised bounds. Leaving out the farthest 30% raises nobody's share by more than
1.43 times, uses one rule for heads and relays, and costs 9 ms.

**Then 15%, not 30%.** The planner showed what that factor costs. An attacker who avoids being marked far
needs 29% of the stake to make blocks late when nobody is marked, 23% at 15%, and 16% at 30% (modelled, at
1% loss). Most of the gain comes from the first 15%, so that is the default. With the shortcut, on two seeds:

| `far_percent` | p50 | p99 |
| --- | --- | --- |
| 0 | 107, 70 | 207, 176 |
| **15** | 80, 41 | 201, 166 |
| 30 | 71, 38 | 199, 162 |

**Why not regional trees.** Serving each region from its own relays would need no extra bytes. But a few
withholders in a small region could then starve all of it, and the promise is for any tenth of the nodes.
So the shortcut is purely extra: the last 120 ms of a block, at most, go once more down small trees whose
relays are near the leader. It reuses views, trees and relaying as they are. From Tokyo, Singapore's wait
fell from about 207 ms, with the wider shortcut, to 130.

**Wrong guesses.** A wider shortcut seemed sure to help, and did not: the Asian relays' links cannot serve North America
as well as Asia, so the duty spilled over to relays across the Pacific. A longer window, more or fewer relays, and
weighing the leader's distance against a node's own all moved the p99 by under 5 ms.

**What is left.** From Asia, North America waits about 185 ms where one packet takes 80, and South America
and Africa about 220 where it takes 140 to 190. The leader knows only its own round trips and each node's
median. Doing better needs real coordinates.

Both are settings: `far_percent = 0` and `shortcut = false` give plain stake-weighted trees.
