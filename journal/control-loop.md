# The control loop

[The policy](../docs/control-loop.md) replaced one that had grown a rule for each seed that failed. This page has the evidence for each rule
that remains, and the designs that were tried on the way. All figures are simulated, with measured stakes and round trips. Waits are in ms.

## The problem

At `4108a70` a leader learned through 17 feedback loops, and a review found 15 ways to make honest blocks late or to raise everyone's costs. Most
lay between two loops: a flood made a node decline the waves, a decline left it out, and being left out kept it declining. Acknowledgements were
looked at only after the first wave, so a crash in mid-slot cost the block in flight 350 to 490 ms.

| | `4108a70` | now |
| --- | --- | --- |
| named constants in the modules of the loop | 131 | about 90 |
| lines in those modules | 3,665 | about 3,500 |
| words of policy in the specification | 2,673 | about 1,100 |

The loops that remain are nine: later waves, the ancestor wave, liveness, address confirmation, the loss estimate, reported delivery with the gear,
suspicion with demotion, zones, and the capacity. The code shrank much less than I had hoped. What the overload module and the zones' votes gave up
went into the search for a layout and the bookkeeping of rounds.

## What gets worse without each rule

In commit `acace3a` an environment variable switches each rule off, as in `K_WIDE=9 kestrel sweep scenarios/ambush.toml --nodes 200 --slots 19`.
*Worst* is the mean over the seeds of the worst block's p99. The scenarios were cut to 200 nodes, or to their first 20 to 30 slots.

| without | switch | scenario, seeds | with the rule | without it |
| --- | --- | --- | --- | --- |
| sending to everyone once a minority is overdue | `K_WIDE=9` | `crash-at-peak`, 8 | worst 226 | worst 382 |
| | | `ambush`, 8 | worst 470 | worst 911 |
| letting distant members share the near ones' rounds | `K_ALL=0` | `ambush`, 8 | p99 349 | p99 476 |
| the last resort | `K_LR=0` | `broken-paths`, 8 | none late | 2 seeds late |
| timing it from the last byte, and not the last shred | `K_LB=0` | `rough-links`, 64 | 3 seeds late | 8 seeds late |
| one round for a member that answers nothing | `K_UH=0` | `broken-paths`, 8 | none late | 3 seeds late |
| later heads drawn equally from all keys | `K_BS=1` | `ambush`, 8 | worst 470 | worst 707 |
| later heads drawn by stake | `K_BS=0` | `ambush`, 8 | worst 470 | worst 487; it stays, against many cheap keys |
| the safe gear | `K_SG=9` | `a-third-withholds` from slot 18, 6 | worst 300 | worst 1,219; 3 seeds late |
| demotion | `K_DM=9` | the same | worst 300 | worst 1,125; 3 seeds late |
| labelling shreds that later waves rebuilt | `K_R3=0` | the same | worst 300 | worst 365; withholding heads are never found |
| sparing the neighbouring leaders | `K_BL=1`, on later code | `rough-links`, 64 | none late | 4 seeds late |
| zones without relays | `K_DZ=0` | `crash-at-peak`, 8 | p99 201, wire 1.76 | p99 235, wire 1.96 |
| half of the margin for bad luck | `K_MG=1.5` | `crash-at-peak`, 8 | worst 226 | worst 378 |
| the 2% for unnoticed failures | `K_UN=0` | `crash-at-peak`, 8 | worst 226 | worst 269 |
| probing while on standby | `K_SB=0` | `small-ledger`, 6 | p50 109, wire 1.42 | p50 149, wire 2.15 |
| knowing that blocks are streamed | `K_OL=99` | `five-sites`, 6 | p99 129 | p99 158 |
| zones | `zones = false` | `promise`, 6 | p50 51, wire 1.69 | p50 119, wire 2.65 |
| second copies | `second_copy = false` | `promise`, 6 | wire 1.69 | wire 2.09 |
| relaying rebuilt shreds | `relay_rebuilt = false` | `promise`, 6 | worst 225 | worst 327 |
| the tail's extra shreds | `tail_ms = 0` | `rough-links`, 4 | p99 582, wire 2.99 | p99 658, wire 3.52 |
| | | `small-ledger`, 4 | p99 208, wire 1.41 | p99 221, wire 1.24 |
| the queueing that probes show | `K_QU=0` | `small-ledger` at 8 MB, 6 | wire 1.57 | wire 1.64 |
| | [see below](#machines-that-are-short-of-cpu) | `thousand` at 500 kB on real processes, 3 | wire 1.8, 1.8, 3.2 | wire 4.0, 4.7, 5.1 |
| leaving out second copies while a later wave is behind | [see below](#a-leader-with-several-slots-in-a-row) | one leader with most slots, under attack, 8 | none late | 4 seeds late |
| the median delivery in the lean rate | `K_RD=9` | the test `the_rate_follows_a_loss_of_shreds_that_probes_do_not_show` | from the fifth block, the first wave serves all 39 nodes | it serves none, in every block |

The tail and the median delivery were both nearly deleted. The tail gains only 2 to 6% in `promise`, `no-centre` and `small-ledger`, and earns its place where loss comes in
runs. The median delivery changes nothing in `ambush` or `withholding`, since no scenario loses shreds and spares probes, as a queue that overflows in bursts would.
Any change moves single seeds
either way, so a difference of one or two late seeds in 64 means little.

The ancestor wave and the comparison of maps were not measured again. Each stops a named attack, which a test acts out.

## What failed on the way

**Sending an overdue member all its other sets too.** It seemed that whatever left a member short of one set would do so again, and a first trace
agreed. Over eight seeds it gained nothing (`K_ST=0`: worst 381 without it and 470 with it in `ambush`, 269 and 226 in `crash-at-peak`), and it made
over half of all pairs take part in a later wave. What the trace had really shown was the next mistake.

**Charging a wave's shreds to an unconfirmed address.** A relay in a small zone owes a leaf 256 KiB in 20 ms, which is sooner than a challenge can be
answered. Each new pair of nodes therefore lost part of a block, and the p99 of a first block at 600 nodes was 457 ms. With only the challenges charged it was 148.

**Three times the shortfall, with no rounds.** The first sets of a block were sent 560 extra shreds while its last ones waited, since each ring of more
distant members asked for them anew. One block of `ambush` took 2,114 ms. Twice the shortfall, shared by everyone after a wide failure, made it 418.

**One budget for each member.** A distant member's acknowledgements lag by 300 ms, so it used up its budget on sets that it already had. On links of
700 Mbit/s the budget was also too small to rebuild a block from nothing, and attackers that captured a zone made it late. Now each set may always have one full round.

**A last resort without pauses.** For a block of 5 kB all its rounds left in one burst, and one run of losses took them all. 96 of 99 nodes needed repair.

**Old slots' later waves before the next first wave,** on a leader's link. That was meant to mend one late block in 100 seeds of `overloaded --nodes 20`. It
made 33 of 120 seeds late, because the hopeless waves of the overload then delayed the first blocks after it.

**Demotion by voice.** A third of the stake can be half of the keys, and then the honest voice was too small to demote it: 6 of 8 seeds were late at 150
nodes. By stake, slow validators with most of the stake are demoted late instead, which is why `slow-whales` misses its target.

**Leaving the demoted out of the choice of gear.** That would make framing cheaper to bear, but the worst block of `a-third-withholds` from slot 18 rose
from 226 to 422 ms. Needing three slots to convict a relay cost only 12 ms.

**Adding the two round trips** of a member and of the farthest heads, to decide when it is overdue. That is never too soon, but for a remote leader it is over
400 ms. The longer one and half of the shorter is right more often. It costs `small-ledger` at 8 MB some false alarms (wire 1.59 for 1.45).

**Raising only what relaying left of a cap.** When caps were too small, the one member of a zone that was not a head got nearly all its relay duty. Raising the
budgets, before the heads' load is taken off, took the p99 of `five-sites` from 249 to 136.

**Leaving the largest fifth of the differences out of a distance,** so that hostile landmarks could not split zones. The few landmarks that tell two nearby cities
apart are exactly those, so zones grew, and a captured one held 5% of the members: 7 of 10 seeds of `sybils` were late. Limiting each difference to 40 ms stops the same attack.

**No budget for the last resort.** It mended no seed, and with `acknowledge = false` the waves of consecutive slots overfilled the links, and two of three runs of `ambush` failed.

**A median of three slots for the delivery.** The safe gear then ended after two good slots, one before the withholders had been found out. The second worst of four needs three.

**A loss estimate from 300 probes.** With losses in runs of 50 that is about one run, and leaders sent 145 shreds where 177 were needed.

## Whole blocks and small networks

No size of cluster has a mode of its own. Zones are used at every size, and [one search](../crates/broadcast/src/leader/routing/layout.rs) decides how many heads there
are and which zones have relays. Zones with relays everywhere had made `rough-links` much worse than no zones (a median p99 of 771 against 466 for 8 MB
blocks), because a run of losses at one of five relays takes a fifth of a member's shreds. Charging a layout for the share that one sender carries, and more so under
loss, lets the same formula serve small zones directly there, and through relays in `five-sites`.

A leader under the clock must plan before it has the block. It tells whole blocks from streamed ones by whether most recent blocks were complete before their slots ended.

With slots of 200 ms and 4 MB blocks the wait was twice that of a direct packet. I first blamed the spare rate, which is worked out for the largest allowed block, and that was wrong.
The report's list of zones showed the cause: the budgets are worked out for that block too, so distant zones counted as overloaded, and were merged with zones across an ocean. At 400
nodes the same 23 members then needed a later wave in every slot, and a block's p99 was 285 instead of 136. I tried scaling the limit by the likely size of the block, and simply doubling
it. They gave the same figures in `burst`, `gigabit`, `home-links` and `whales-down`, so the limit is simply doubled.

## The last late seeds of `rough-links`

Ten seeds in 245 had one late block each. I had guessed at the time that it takes to convict a relay, and then at the limit on what a silent member is sent. Raising that limit did mend all
ten, but it would have sent 70% more to every dead node. Tracing every wave, acknowledgement and shred of the late node showed three mistakes instead, none of them in the policy:

| seeds | what happened | the correction |
| --- | --- | --- |
| 30, 2005, 2071, 2158, 2189 | The node had banned a garbler, so it vetted every bare shred, and it had missed the relay map. It parked the whole first wave. A node that sends little is mute for a second when it loses 50 packets in a row, so its requests for the map were lost too. | A shred whose map is unknown is used unvetted, until its set has failed. |
| 40, 1106, 2133, 2156 | A set had a few garbled shreds, and more than enough spare ones to locate them. But eight other sets had been searched first, so its next try was due only after 64 more shreds, which never came. | A slow search makes its first try after 16. |
| 11 | A round of 96 shreds went round the 26 indices of a small set nearly four times, to the same heads, in one burst. All 96 counted as sent. | A wave carries each index once. |

With those corrections, one of 118 fresh seeds was late: 3093. Its node was mute too, and could use nothing of the first wave, while a third of the keys garbled. The one round
that a silent member gets brought it 104 shreds a set. So the last resort now counts a member as up for 3 s after its last answer. That costs nothing for nodes that have been dead for longer.

## A leader with several slots in a row

Every scenario drew its leaders slot by slot, while Solana gives each leader four. A review found that withholders with a tenth of the stake and keys could then make a block late, because
one block's later waves must share every link with the next block. There were three mistakes:

- The running slot's later waves took the spare rate before those of older slots, whose second was running out.
- On a gigabit link, a full block's second copies left the later waves almost nothing. They were already left out when they delayed the block itself, and now also when a later wave is behind its pace.
- Under consensus, relays charged a leader's first wave and its previous slot's later waves to one budget, and dropped over half of the later waves.

Before I had traced the third, I guessed twice at new rules. `f5e8c97` took the safe gear at once while the leader's own earlier slot was failing widely, and `018f696` sent such a slot's later waves
first. These are 32 seeds of `slots-in-a-row`, with the three corrections:

| | late seeds | p50 | worst | wire |
| --- | --- | --- | --- | --- |
| neither rule | 0 | 72 | 438 | 1.96 |
| the safe gear at once | 1 | 66 | 482 | 1.88 |
| the failing slot first | 0 | 72 | 438 | 1.96 |
| both | 1 | 65 | 438 | 1.88 |

Both were removed. One case stays late with or without them, on 6 or 7 seeds of 16: a single validator with three quarters of the stake leads nearly every slot, and the attackers have 10 Gbit/s and two fifths of the other stake.
With a leader of half or a third of the stake, no seed of 16 is late.

## Machines that are short of CPU

With 1,000 processes on 32 cores, late acknowledgements drew later waves, which made them later still. The allowance for queueing was meant to prevent that, and did nothing. It compared a member's latest round
trip with the least of its latest three, and a queue that lasts is in all three. Now it compares with the fastest of 30 s. These are alternating runs of `thousand` with 500 kB blocks, on a machine that ran nothing else:

| | promises | p50 | p99 | wire |
| --- | --- | --- | --- | --- |
| before, `88e0740` | broken in all three | 4,027, 1,486, 1,792 | never | 5.1, 4.0, 4.7 |
| after, `01ef2b6` | broken, held, held | 645, 174, 179 | never, 319, 345 | 3.2, 1.8, 1.8 |

In the run that still failed, the host kept the cores waiting for 24 s in all, against 1 or 2 s in the other two. At 250 kB all six held, with a p99 of 238 to 255.

## A budget that was spent too soon

On a fresh seed of `ambush`, 5002, a block was late at 555 of 899 nodes. Its leader had sent each member about 400 shreds of the early sets, most of them while the acknowledgements were on their way, and that
used up the member's budget. The last resort then sent nothing for 450 ms, and one set stayed a few shreds short. The budget is there for links that are full, and an acknowledged set shows that the link works. So it now
counts only the sets that are unacknowledged, and that block's p99 fell from 1,404 to 853. With `acknowledge = false`, for which the budget was made, nothing changes.

## What is still open

[The benchmarks](earlier-figures.md#simulated) have the latest table. Two attacks by a minority still make blocks late, and commit `fb95d42` has a failing test for each.

**The budgets of several hostile slots add up** at their victims' links, as `jams-together` shows. These cures were thought through, and the last [has since been built](bugs/71-relays-filled-a-link.md):

| cure | the difficulty |
| --- | --- |
| One budget for all of a relay's spare traffic, shared among the slots | A member that never acknowledges keeps the waves of two or three honest slots running, so the slot that needs its waves would get a third of the rate. |
| One budget for all slots that are too old for honest later waves | One old slot and one fresh slot still overfill the link. |
| A budget for each recipient at each relay | This is the right quantity, and the one to try. But a head sees only a few of a recipient's shreds in 100 ms, so it must allow for chance, and in `ambush` three honest slots need later waves at once. |

**Attackers that ask for a block in turn** keep its later waves going for all 850 ms, ahead of the same leader's newer slots. With slots of 150 ms or less that makes a block late by up to 44 ms. A slot that has had one slot's
worth of the spare rate could go behind the newer ones.

Three smaller things were seen and left. One seed of `rough-links` in 200, 6097, has a block that is late at one node, and has not been traced. The loss estimate ages by samples and not by time, so among five validators a
leader that seldom leads still sent 12 to 15% more shreds a minute after a storm. And where the largest allowed block exceeds what the links carry, one large block lowers the rate of the next 16 first waves.

## What the fixes since `cfd07c8` have cost

Each cell has the seeds 7101, 7102 and 7103 of `kestrel sim`. At both commits every block was on time at every node, with no repair. The wait is the p99 after the leader's last byte.

| scenario | wait at `cfd07c8`, ms | at `c98a642` | bytes for each byte at `cfd07c8` | at `c98a642` |
| --- | --- | --- | --- | --- |
| `promise` | 141, 163, 195 | 141, 164, 207 | 1.66, 1.67, 1.68 | 1.66, 1.66, 1.69 |
| `ambush` | 618, 281, 309 | 521, 261, 258 | 1.62, 1.39, 1.60 | 1.58, 1.34, 1.59 |
| `crash-at-peak` | 201, 170, 187 | 174, 180, 197 | 1.84, 1.72, 1.79 | 1.86, 1.73, 1.79 |
| `withholding` | 229, 232, 237 | 227, 236, 237 | about 2.27 | 2.22, 2.27, 2.29 |
| `small-ledger` | 205, 202, 198 | 205, 200, 196 | about 1.41 | 1.42, 1.41, 1.41 |
| `home-links` | 367, 371, 375 | 367, 371, 375 | 1.49, 1.54, 1.55 | 1.59, 1.65, 1.65 |
| `rough-links` | 581, 550, 546 | 557, 510, 590 | 2.82, 2.70, 2.65 | 2.79, 2.88, 2.71 |
| `broken-paths` | 187, 160, 165 | 182, 162, 162 | 1.31, 1.30, 1.30 | 1.31, 1.30, 1.30 |

So the one clear cost is 7% more bytes on `home-links`. Seed 6097 of `rough-links`, which was once late, is on time at `c98a642`.

At that commit the nine scenarios behind bugs 65 to 74 ran on their own seeds and on 8001 to 8020. Of those 189 runs one had a late block: `tight-links` on seed 8020, by 260 ms, which is
[bug 66](bugs/66-a-first-wave-starved-the-last-slots-later-waves.md). The nearest others were `one-whale-leads` at 972 ms and `whole-blocks-in-a-row` at 954. No run had 10,000 nodes.

With the protocol of `80af9fd`, the eight scenarios ran again, on the seeds 9101 to 9103, and `ten-thousand` and those nine on their own seeds. In all 34 runs every measured block was on time at every node.
At 10,000 nodes the p99 wait was 170 ms, and a live node got 2.75 bytes for each byte. The fix of bug 249 came later: after it, at `0a78825`, `small-ledger`, `rough-links`, `broken-paths` and `crash-at-peak` were on time on the same three seeds.
