# Choosing the attackers

A scenario with a weak attacker is a check that cannot fail. The first `lie` accused every honest relay from the liar's
true position, and the first `jam` aimed at a fifth of the validators. Neither made a single block late. So several tactics
were tried for each key, and the key now does the most harmful combination.

All figures are from the simulator: 300 nodes on the built-in world, 15% loss, links of 1 Gbit/s, and one seed for each
row. They are from the protocol as it was when the two waves were new, before it had any defence against what was found.
Times are from the last byte. A block is *late* if it is on time at fewer than 99% of the nodes.

## `lie`

A third of the stake withholds from slot 0, for 22 slots of 2 MB. The richest tenth has 10 Gbit/s. Unless a row says
otherwise, the liars accuse every honest relay, report a delivery of 100%, acknowledge every set, and claim to lack the parent.

| where the liars claim to be | late blocks of 15 | worst block | p99, ms | pairs that needed a later wave |
| --- | --- | --- | --- | --- |
| where they are, with no accusations and true acknowledgements | 0 | 100% | 346 | 20% |
| in one zone of their own | 0 | 100% | 346 | 54% |
| next to each leader | 0 | 100% | 366 | 54% |
| each in a zone of its own | 3 | 98% | 426 | 61% |
| in the zones that they can outvote | 4 | 98% | 516 | 76% |
| the same, and as landmarks they delay answers at random | 0 | 100% | 345 | 72% |
| **the same, and as landmarks they answer only the rich late** | **14** | **11%** | **1,583** | **94%** |

Capturing a zone works because only a zone's own members vote on its relays. The liars are then never voted out, so they
remain heads in every wave, while the honest nodes that they have voted out do not. A captured leaf receives too little of
the first wave to score it, so it suspects nobody and is never moved. Geography alone protects the large zones, because
their stake is more than the liars have. Lying landmarks remove that protection, by sorting the rich into other zones.

Changes to the last row:

| change | late blocks of 15 | p99, ms |
| --- | --- | --- |
| **acknowledge nothing** | **15** | 1,592 |
| report a delivery of 15% | 15 | 1,610 |
| do not claim to lack the parent | 14 | 1,588 |
| withhold only whole shreds, which is mostly a head's duty | 0 | 376 |
| withhold only bare shreds, which is a relay's duty | 0 | 386 |

Reported delivery hardly matters once most leaves get nothing. The key reports 100%, since that can only lower the first
wave's rate. With 8 MB blocks and the liars in their own zone, acknowledging nothing gave a p99 of 516 ms, and
acknowledging everything 504 ms.

When garblers tell the same lies from slot 3.5 of 18, 9 of 14 blocks are late, as they are with withholders. Garbling the
same symbol of every bare shred made no clear difference (p99 1,585 ms against 1,579), so `garble` still flips a random bit.

Thirty sybils with 5% of the stake, beside a tenth of the nodes down, made no block late by any tactic. Without lies 19% of
the pairs needed a later wave, in their own zone 54%, and by capturing zones 69%. The links that they seem to have limit how
many leaves they can capture, so the plan counts both stake and links.

## `jam`

Blocks are 8 MB, and the richest tenth has 10 Gbit/s. The figures are for the block after the jammer's. The victims are the
next leader and the validators with least stake, unless a row says otherwise.

| tactic | on time | p99, ms |
| --- | --- | --- |
| send nothing | 100% | 158 |
| every shred down the default trees | 100% | 158 |
| flood the next leader and the 2% nearest to it directly | 100% | 251 |
| five maps that everyone shares, aimed at 5% | 100% | 158 |
| the same, with heads that send twice | 100% | 638 |
| a map for each head, aimed at everyone | 100% | 416 |
| a map for each head, aimed at 15%, with the richest tenth not among the heads | 100% | 741 |
| **the same, with heads that send twice** | **85%** | **1,453** |
| the same, aimed at 20% | 93% | 1,397 |
| the same, aimed at 25% | 99% | 1,036 |
| a map for each head, sending twice, aimed at the 15% nearest to the next leader | 89% | 1,390 |

A relay holds itself to its share of a recipient's link, but reads that share from the map. A map in which it is the only
head gives it the whole link. A head whose recipients are all labelled as relays was charged nothing at all. The jam outlasts
the next slot because the heads' queues go on draining, so the best number of victims is the one that just fills those queues.
Under the first wave's id and under a later wave's, the harm was the same (92% on time, with 10% as victims). The ancestor
wave was not tried, since it draws on the same budget.

**Framing** does less harm, for much longer. The jammer's first wave leaves out the shreds that its targets would relay. One
such slot made the 300 nodes record 21,806 suspicions in place of 2, and blocks two seconds later had a p99 of 581 ms in place
of 177. It needs the first wave's map, and so does the strongest jam: once relays had stopped believing a later wave's
map, the jam left the next block a p99 of 159 ms as a later wave, and of 629 ms as a first wave. So framing has a key of its
own, `frame = true`.

Two tactics were stronger still, but are outside what the key means. Jamming 1.2 s *before* the next slot made two blocks
late (95% and 78%), because a slot that has not begun had the priority of the running one. Jamming for 700 ms longer made
three late (92% each).

## `hoard`

With 8 MB blocks, the p99 until a block was connected was 1,019 ms. The hoarder was also made to show everyone else a decoy
version: a full one (1,031 ms), a short one (1,023 ms), and one that could not be completed (1,025 ms). The ancestor wave is
sent last set first, so that a decoy is no obstacle to it. A decoy would only convict the hoarder, so `hoard` sends none.

## Steering

A review found ways in which a few members can spoil what the others learn. Each had a unit test, but no scenario could act
it out, so neither `--explore` nor a sweep could show that a redesign withstands it. Each is now a fault. To see that they
do harm, each was run once on 150 nodes with 1 MB blocks and 2% loss, on the protocol as it was then. The members were 15
keys with a tenth of the stake, and a leader's cheat had two slots of 30. Without an attacker, the first wave sent about 156
shreds of a set in 12 zones, and a node was sent 1.60 bytes a byte.

| fault | what it did |
| --- | --- |
| `jam` with `sole_relay`, for 4 s, in one slot | all 24 later blocks late; 9.9 bytes a byte |
| `mislabel` | the block before each cheat counted as repaired, the first at 148 of 149 nodes |
| `complain`, by validators or by members without stake | 256 shreds of every set, in one zone; 2.5 bytes a byte |
| `mute` | 1.9 bytes a byte |
| `stall` with `hold`, by members without stake | 1.9 bytes a byte |
| `stall` | up to 18 zones, and no more bytes |
| `withhold` with `clique`, by the 14 `nearest` of equal stakes | a later wave for 5.7% of pairs |
| `empty-trees` | 927 demotions, and one zone |
| `trickle`, in all of the attacker's slots of 200 | clients were told a capacity as low as 1.3 MB/s, in place of 80 |
| `bad-code` with `one_by_one`, on 4 MB | 49,621 searches for garblers, against 4,722 with one bad set |

Two first attempts did nothing. Empty trees under the default map have no leaves in a cluster smaller than the fanout, so
the cheat announces a map with few relays. And bad sets reached no leaf as bare shreds, because the cheat's honest node had
announced a map of its own, which supersedes the default one. That map is now held back, for `bad-code` and `truncate` too.

`steering.toml` made 76 and 81 blocks late on two seeds, beginning with its first jam. That has been mended, and `--explore` now draws
these faults and `dead_pairs`.

## What a scenario gives its attackers

Sybils are many keys of one attacker. They stand in the city with most stake, declare the largest possible link, and behave honestly until a fault picks them.

Liars (`lie = true`) act together. They claim to stand where they outweigh the honest members, accuse every honest relay, and tell their partners that they lack everything.

A jammer has a link of 10 Gbit/s, and makes most validators relay its block to the next leader and to the poorest 15%, for one slot or for `for_ms`.
With `sole_relay = true`, each of them sends to the victims directly. With `frame = true`, it makes the richest validators look like bad relays instead.
