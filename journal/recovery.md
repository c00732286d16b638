# Recovery: later waves, or partners and an echo

## The problem

Later waves put all recovery on the leader's link, and have every member acknowledge every block. We knew of three costs. A sudden crash took
the block in flight to a p99 of 318 ms in `crash-at-peak` and 552 in `ambush`. The first wave needed three deviations of margin, since a miss
costs a trip to the leader and back. And the acknowledgements grow with the members times the blocks, which sixteen lanes cannot afford.

So both ways were built on one measure of what a node carries: later waves paced by that measure, and [partners with an echo](../docs/partners.md).

## Verdict

**Partners are better, and the switch is still off.** They take fewer bytes in all rows but two, mend a sudden failure sooner (but for `ambush` at 1,000 nodes, which is a tie), and had no late block in the
table, where later waves had six. They are also the only way whose control traffic fits sixteen lanes. They are worse with every status lost. They are not the
default because the suites are not green with them, and most scenarios have run only scaled down. [What is left](#what-is-left) lists the work.

## Both ways on the same seeds

All figures are simulated, on seeds from 21 on, on which nothing was tuned. Each cell is paced later waves / partners. *Struck* is the mean p99 of the block that
the failure strikes, *wire* is bytes to a live node for each block byte, and *control* is packets a second from the mean node. *Late* counts blocks that under 99% of the nodes had within
1 s of the last byte without repair. The machine was too busy for the full files, so the runs have fewer nodes or slots, with the faults moved earlier. With so
few seeds, a difference of under about 50 ms in *struck* means little.

| scenario | nodes, slots, seeds | fault at | p99, ms | struck, ms | wire | control | late |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `promise` † | 200, 10, 3 | | 182 / 177 | | 1.74 / 1.56 | 439 / 567 | 0 / 0 |
| `crash-at-peak` † | 1,000, 4, 2 | 2.5 | 185 / 184 | 203 / 150 | 2.11 / 1.58 | 589 / 719 | 0 / 0 |
| `crash-at-peak` | 200, 5, 6 | 3.5 | 216 / 182 | 237 / 170 | 1.86 / 1.61 | 471 / 625 | 0 / 0 |
| `ambush` | 1,000, 4, 2 | 2.6 | 333 / 284 | 345 / 339 | 1.99 / 1.40 | 460 / 524 | 0 / 0 |
| `ambush` | 140, 5, 3 | 3.6 | 281 / 146 | 287 / 151 | 1.49 / 1.29 | 333 / 481 | 0 / 0 |
| the same, with no acknowledgement, status or repair | 140, 5, 3 | 3.6 | 250 / **423** | 255 / **433** | 4.32 / **6.14** | 342 / 285 | 0 / 0 |
| links of 500 Mbit/s that declare 1,000 † | 70, 16, 3 | | 1,707 / 548 | | 1.97 / 1.69 | 361 / 601 | **3** / 0 |
| links of 48,000 packets a second | 125, 10, 3 | 0 and 7.5 | 1,103 / 646 | | 2.26 / 1.90 | 489 / 640 | **3** / 0 |
| `tight-links` | 20, 7, 3 | 3.5 | 389 / 259 | | 1.82 / 1.71 | 328 / 565 | 0 / 0 |
| `rough-links`: garblers, and runs of loss | 100, 16, 3 | 4 | 477 / 470 | | 3.03 / 2.19 | 289 / 402 | 0 / 0 |
| `sybils`: 15 withhold, and claim to lack everything | 150, 5, 3 | 2.5 | 306 / 197 | | 2.31 / 1.78 | 531 / 628 | 0 / 0 |
| `jams-together`: hostile leaders | 40, 14, 3 | 4 | 217 / 226 | | 1.91 / **2.04** | 355 / 623 | 0 / 0 |
| `no-centre` | 150, 5, 3 | 0 | 338 / 217 | | 1.86 / 1.60 | 552 / 645 | 0 / 0 |
| `burst` | 150, 4, 3 | 0 | 494 / 464 | | 2.07 / 1.76 | 493 / 578 | 0 / 0 |

† The code of `05f4d354`. The other rows have `fb1ff192`, which changes only which indices are pushed. To repeat a row:

    kestrel sim --scenario scenarios/crash-at-peak.toml --nodes 200 --slots 5 --seed 21 --set fault.0.from_slot=3.5 --set protocol.partners=true

The runs used measured stakes and round trips in place of the built-in models, but for the two rows of limited links, `tight-links` and `jams-together`.
The six late blocks were all in the first 2.5 s, before the limits had been measured.

With partners alone, the two rows of limited links also ran for their whole 40 slots, on seeds 1 and 607, and no block was late. `ambush` at 400 nodes with
no status and no repair was on time on its one seed, but with little slack: its struck block took 850 ms.

The worse runs, from earlier code on other seeds: `crash-at-peak` at 1,000 nodes gave partners 282 and 221 ms (seeds 11 and 12), and `ambush` 286 and 376.
Against unpaced later waves on those seeds, partners had the worse p99 in `no-centre` (252 against 201) and `gigabit` (261 against 247, and 1.34 wire against 1.28).
`a-third-withholds` at 150 nodes had one late block of 11 either way, at 94% with partners and 53% without.

## With 16 lanes among 2,000 validators

Lanes are not built, so this is arithmetic, for 320 blocks a second of 250 kB on average, and 20 a second from each leader.

| packets a second | paced later waves | partners |
| --- | --- | --- |
| from the mean node | 4 to 10 acknowledgements a block: **1,280 to 3,200** | 240 statuses, about 15 echoes and 40 for the circle's probes: **about 300** |
| to each leader | **160,000 to 400,000** | 32 seats at 40 a second: **1,280** |
| maps of later waves, from each leader | two copies for each head of each wave: up to about 20,000 at one wave a block | none |
| bytes of control from a node | 40 to 100 kB/s | at most 365 kB/s, when every status fills its datagram: 0.5% of the stream |
| memory at a node | none | 250 ms of coded sets, or 40 MB; 160 MB while a ward claims to lack everything |

The aim is under 1,000 control packets a second from the mean node, which acknowledgements alone exceed. One cumulative acknowledgement to each leader every 50 ms would be
320 from a node, but still 40,000 at each leader, growing with the members. Neither column has the first wave's maps and probes, which lanes must remove either way.
A status names blocks by one rising number, in runs, so lanes need only number their blocks slot by slot.

## What each change gave

These were measured while tuning, on seeds 1 to 6, against unpaced later waves. Where a row names two changes, they were not measured apart.

| change | before | after |
| --- | --- | --- |
| the first version (`06301b3f`), with 1.5 deviations of margin for every set | `promise` at 300 nodes: p99 185, wire 1.76 | 198, 1.59 |
| one deviation, but three for the last 150 ms | 13 ms worse than later waves | at 200 nodes, 6 ms better, and wire 1.55 against 1.65 |
| rounds that double, and a garbled set that asks for all its unverified shreds | `mute-among-garblers`: p99 900, one late block of 4 | 276, none of 8 |
| a first lap that grows while later sets are judged, with an eighth of a set to spare | `slow-clock-leader`: 6 of 16 late | none of 23, with wire 1.62 against later waves' 3.27 |
| sizing by the worst set, stopping once the panels confirm, and dividing the ward's rate | `ambush`: struck 285. `tight-links`: p99 711, one late | 189. 302, none late |
| a lap's spare of 16 shreds, and not 4 | `ambush`: struck 228 | 189, for 0.02 wire |
| urgent laps before the leader's next block | `tight-links`: p99 309 | 298. It also keeps a wide failure on time when a leader has slots in a row at 360 Mbit/s |

## What failed, and wrong guesses

- **A lean margin for every set.** We expected partners to mend bad luck in time. The p99 is decided by remote nodes, whose nearest partner is a long round trip away.
- **Following the latest set's delivery.** The echo counts the shreds of laps too, so recovery looked like a healthy first wave, and the last sets got too little.
- **Top-ups long after the slot.** We blamed relays' budgets for `slow-clock-leader`, and sent laps in their place. That made it worse, from 1,101 ms to 2,642. The cause was a lap
  sized once, by the first short set. The rule stayed, since relays do hold back a late first wave, but its gain by itself is not known.
- **A third of the spare rate for each partner.** Six of them, and some former ones, sent 83 Mbit/s to a link of 30. The ward now divides its rate.
- **Pushing indices in order.** Partners that skip what the ward holds catch up with each other. An honest block missed its time on a narrow link until they were drawn at random.
- **The heads of a set's first 16 trees as the near panel.** They change with each slot, so a leader of 100 blocks a second heard all 159 members.
- **Waiting for queues without a limit.** A path that had grown longer looked like a queue, and no lap was ever sent. The last resort now ignores queues.

The design departs from the model that proposed it in four ways, none of them compared by a run. The model's echo was the heads alone, which attackers near a leader can
be, so there is a world panel. Its partners came from given positions, and here from probing a circle, which also limits who can claim to lack everything. Its second lap went through relays, and failed `ambush`
with every status lost. Here there are up to three laps, whose heads serve everyone and are skipped when down. That made its blind push to silent partners needless for the promise.

## What is left

1. **The suites.** With partners as the default at `c83a68e5`, 822 of the 863 quick tests of the protocol and the simulator passed, and so did 400 random scenarios.
   Four of the failures showed real faults, which `2d0c69fc` mends. Two were the tests of bugs 175 and 249, which no longer showed their bugs. Most of the rest test later waves,
   acknowledgements or signed maps themselves, or need a node to go without a block. Each must be rewritten with its fault, or go with its code, and not all have been traced.
   The long tests, the explorer, the node's tests and the audit have not been run with partners.
2. **A node that cannot send** gets only the first wave, which is now leaner. Two tests of later waves promise it more. Either partners push blindly to a ward that has fallen silent, or that promise is narrowed.
3. **Bugs 110, 111 and 191 are not closed.** A leader can no longer aim a later wave, and pushes do not share the relays' budgets. But it still signs the first wave's map and the
   ancestor wave's. One test saw hostile laps and pushes together put 126 Mbit/s on a link of 125. Pushes have since come to leave room for other traffic, and that test has not been repeated.
   The jammer has not been taught to attack laps or panels.
4. **Full size.** `promise` at 2,000 nodes has not been run with partners, nor every scenario on fresh seeds, nor any real machines. Ten real processes at 15% loss, with a crash, were on time.
5. **`kestrel plan`** and its test against the simulator model later waves.
6. **With every status lost,** laps use the whole spare rate. Stopping after two would probably save most of the difference in bytes.
7. **The ancestor wave** still needs acknowledgements. Partners spread a hoarded block by themselves, so it may be able to go.
8. **Circles can be crowded** by an attacker that chooses many keys. Mixing the epoch into them would stop that, at the price of new partners at each epoch.

Then later waves can be deleted: `later_waves.rs`, most of `audience.rs` and `progress.rs`, `acks.rs`, and the setting.
