# Recovery: later waves, or partners and an echo

## The problem

Later waves put all recovery on the leader's link, and have every member acknowledge every block. We knew of three costs. A sudden crash took
the block in flight to a p99 of 318 ms in `crash-at-peak` and 552 in `ambush`. The first wave needed three deviations of margin, since a miss
costs a trip to the leader and back. And the acknowledgements grow with the members times the blocks, which sixteen lanes cannot afford.

So both ways were built on one measure of what a node carries: later waves paced by that measure, and [partners with an echo](../docs/partners.md).

## Verdict

**Partners are better, and are now the only way.** `1e09b006` has both, with `[protocol] partners` to choose. They take fewer bytes in all rows but two, mend a sudden failure sooner (but for `ambush` at 1,000 nodes, which is a tie), and had no late block in the
table, where later waves had six. They are also the only way whose control traffic fits sixteen lanes. They are worse with every status lost. [Removing later waves](#removing-later-waves) says what the switch took.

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

† The code of `05f4d354`. The other rows have `fb1ff192`, which changes only which indices are pushed. To repeat a row at `1e09b006`:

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

## Removing later waves

`9bade520` removed later waves, acknowledgements, the ancestor wave and the setting. The recovery modules have 15 constants, where they had 25, and `policy.rs` lost seven and gained three.
With the switch on and nothing else changed, 44 of about 1,080 tests of the protocol and the simulator failed. Those, and the runs that followed, showed these faults.

| fault | change | what it gave by itself |
| --- | --- | --- |
| A node that cannot send got only the first wave. | Its circle pushes blindly. An echo of which nobody is up counts as silent. | Three tests pass. A dead node is sent about 6 bytes a byte, where later waves sent about 4. |
| At 40% loss, four missed probes passed for silence. | It takes twelve, and a partner that is down moves no other. | Blind shreds were about one stream at 60 nodes. At 40 nodes they were 0.52 with the first change, and under 0.5 with both. |
| When all paths grew from 20 to 60 ms, 11,431 needless shreds were sent. | A status carries its sender's latest round trip. | None is sent. |
| Hostile laps put 126 Mbit/s on a link of 125. | A relay's burst for each recipient is 50 ms, not 200. | It is within the link. |
| A node that depended on pushes for whole blocks waited up to 1,244 ms. | Needless pushes no longer lower its spare rate, partners divide a round further, and sets go in random order. | Under 1,000. The three were not measured apart. |
| A node is stranded if all its partners withhold. | Eight partners, not six. | By arithmetic, one node in 400,000 and not 16,000, with a fifth withholding. It costs 80 statuses a second. |
| The lean margin raised the capacity above what leaves room for pushes. | The capacity keeps the full margin. | Its test passes. |
| On links of 49 Mbit/s, 6 of 47 figures for the capacity were over 30% too high. | It leaves room for statuses. | Its test passes. The figure is as noisy as before. |
| One lane's unfinished blocks could fill a status, which then left out the newest. | It is cut around the running slot, and says less of each block. | Its test passes. |

These runs have 200 nodes and seeds 31 to 33, on which nothing was tuned. Each cell is `1e09b006` with later waves / `9bade520`. No block was late in the first four rows.

| scenario | p99 or *struck*, ms, for each seed | wire |
| --- | --- | --- |
| `promise`, 8 slots | 166, 161, 195 / 170, 142, 195 | 1.67 / 1.58 |
| `ordinary`, 6 slots | 142, 134, 193 / 142, 133, 193 | 1.25 / 1.23 |
| `crash-at-peak`, at slot 2.5 | *138, 138, 285 / 138, 142, 152* | 1.80 / 1.64 |
| `ambush`, at slot 2.6 | *308, 358, 514 / 218, 165, 230* | 1.82 / 1.50 |
| the same at 140 nodes, with no status and no repair, two seeds | – / *441, 313*, and none late | – / 5.96 |
| `overstated-links`, whole, two seeds | – / 844, 632, and none late | – / 1.61 |
| `packet-limit`, whole, two seeds, with the next changes in part | – / 681, 2,482. The second had slots 5 and 6 late, and 94.7% of its pairs within 1 s. | – / 1.91 |

At `2442f33e`, 34 of 35 scenarios ran on seed 9001, and those of over 100 nodes were cut to 60 or 120. All 34 passed, and `zones-after-a-storm` was not waited for.
Only `a-third-withholds`, which is outside the promise, had late blocks: 13 of 31, against 10 at `1e09b006`. Of 500 random scenarios, seed 770426 failed:
a node said that it was not current although its root was recent. That file passes at `1e09b006`, and the cause is not traced.

### The ancestor wave

One of 200 leaders gave a block of 2 MB to the next leader alone, on links of 250 Mbit/s at 15% loss. This is the p99 until blocks were connected, on the same three seeds.

| | ms | wire |
| --- | --- | --- |
| later waves and the ancestor wave | 1,025, 1,045, 999 | 1.89 |
| partners and the ancestor wave | 1,269, 1,302, 1,191 | 2.48 |
| partners and repair | **3,317**, 1,359, 1,163 | 1.93 |
| the same, if repaired sets are pushed too | 1,135, 1,238, 1,025 | 1.93 |

So the wave was not quite needless. It went because it counted as repair, needed every member to acknowledge, and reached back only 63 places, which is under four slots of 16 lanes.
Hoarding was not measured with 8 MB or 2,000 nodes, where partners need more hops.

### What failed

- **The full margin whenever a limit has been measured.** Leaders on 70 Mbit/s fell up to 570 ms behind, against about 250 without it, so it was taken out.
- **Counting wards' statuses as refusals of a tail.** It cut the requests for empty slots to under a third, but one request for many places made it needless.
- **Doubling a limit that has been exceeded,** for bug 380. The capacity then jumped from 5.5 to 16 MB/s in one slot. But the bug is still there on seed 7:
  the slowed block takes 1.4 s after the links mend, so nothing exceeds the limit in time. It is kept, since seed 232 shows the bug without it.
  That seed's test, and the test of the capacity's figures, have each passed and failed under small changes. Their passing is partly luck until bug 380 and the noise are mended.

### Tests that changed

A test's filter for the shreds of waves now takes pushes too, and its filter for acknowledgements takes statuses. These keep their faults, and assert the new rule:

| before | now |
| --- | --- |
| `a_first_wave_that_suffices_is_followed_by_nothing_and_is_not_acknowledged` | `a_first_wave_that_suffices_is_followed_by_nothing` |
| `a_lone_node_that_has_not_acknowledged_is_the_only_one_that_the_heads_serve` | `a_lone_node_that_is_short_is_the_only_one_that_is_sent_more` |
| `many_nodes_that_have_not_acknowledged_are_served_through_heads` | `many_nodes_that_are_short_are_served_by_their_partners` |
| `a_replayed_acknowledgement_does_not_put_a_node_back_into_the_later_waves` | `a_replayed_status_does_not_draw_the_sets_that_its_sender_has_since_confirmed` |
| `a_node_acknowledges_at_a_fixed_rate_and_only_to_the_leader` | `a_node_sends_statuses_at_a_fixed_rate` |
| `claiming_a_huge_shortfall_draws_no_more_than_silence_does` | `claiming_a_huge_shortfall_draws_nothing_from_the_leader_and_two_sets_worth_from_a_partner` |
| `a_block_that_is_unfinished_after_a_slot_goes_on_being_acknowledged` | `a_block_that_is_unfinished_after_a_slot_goes_on_being_reported` |
| `a_block_of_which_no_more_comes_is_no_longer_acknowledged_once_its_waves_have_ended` | `statuses_slow_down_once_the_waves_of_an_unfinished_block_have_ended` |
| `heads_that_hold_the_ancestor_relay_it_and_only_to_those_that_lack_it` | `nodes_that_hold_the_parent_push_it_and_only_to_those_that_lack_it` |
| `an_ancestor_wave_cannot_make_a_node_keep_an_old_block_that_it_does_not_want` | `pushes_cannot_make_a_node_keep_an_old_block_that_it_does_not_want` |
| `a_member_that_labels_a_shred_as_an_ancestors_does_not_stop_rebuilt_shreds_being_relayed` | `a_member_that_labels_a_shred_as_a_push_does_not_stop_rebuilt_shreds_being_relayed` |
| `an_ancestor_wave_does_not_overtake_the_later_waves_of_a_parent_that_came_just_before` | `a_parent_whose_child_came_just_after_it_is_finished_without_repair` |
| `a_made_up_parent_is_followed_by_the_honest_blocks_shreds_as_an_ancestor_wave` | `a_made_up_parent_is_followed_by_the_honest_blocks_shreds_as_repair` |
| `a_node_must_acknowledge_the_whole_block_and_at_most_ten_times` | `a_status_must_confirm_the_whole_block` |
| `the_last_resort_ends_when_a_node_has_had_what_its_link_has_spare_in_one_slot` | `silence_draws_three_laps_and_no_more` |
| `blocks_are_on_time_on_every_seed_on_links_that_are_just_too_slow_for_the_planner` | `an_outage_makes_no_block_late_on_links_that_just_carry_the_first_wave`, at 335 Mbit/s and not 400, with a run without the outage as its control |

These keep their names:

| test | change |
| --- | --- |
| those of `hostile_budgets`, `link_budgets` and `contested_maps` that signed a later wave's map, and the framing jammer | They flood the laps' fixed maps. One has six maps in place of eight. |
| two each of `hostile` and `transport_keys`, and the audit's `a_map_that_the_leader_did_not_sign` | They sign the first wave's map. |
| `nodes_that_hold_another_version_of_the_parent…` | **Weaker:** repair is on, since a status names no version. |
| `a_block_that_only_the_next_leader_was_given…`, `a_block_can_soon_be_voted_on…`, and the audit's `a_hoarded_parent…` | The parent comes by pushes, so the heir is only the first to have it. |
| `later_waves_keep_to_what_the_common_link_has_spare…` | The sum counts from the first wave's end, since laps begin sooner. |
| `the_later_waves_begin_with_the_shreds…`, `a_round_that_is_lost…`, `sets_that_a_node_has_acknowledged…` | All statuses are lost; the pause is each partner's; no shred is excused. |
| `versions_that_were_pruned_on_both_sides…`, `a_flood_for_unopened_slots…` | The partition stops pushes; the junk has two blocks. |
| `a_lossy_network_takes_fewer_bytes…` | It compares with 1.82, which `1e09b006` takes. |
| `partners_that_have_died…`, `statuses_grow_neither…`, `a_status_that_is_cut…` | There are eight partners, and the oldest entries are cut. |
| `it_finds_how_many_keys…`, `it_finds_the_withholding_stake…` | **Marked as bug 400.** They still check both sides of the cliff, and fail only on its width. |
| `leaders_of_an_overloaded_network_are_told…` | **Its check that no node says it is overloaded is now a test of its own, marked as bug 401.** |
| the bench's check | **Weaker:** it no longer bounds the number. The fuzz judge and the audit bound the rate. |

The audit's `later_waves_bring_only…` became `partners_push_only…` and `laps_bring_every_set…`. These went, since their packets no longer exist:
`an_acknowledgement_covers_another…`, `one_node_alone_cannot_have_an_ancestor_sent`, `a_tenth_of_the_nodes_cannot_have_an_ancestor_sent`, `acknowledgements_that_name_no_ancestor…`,
`a_head_relays_no_ancestor…`, `a_head_checks_the_signature_of_an_ancestors_set_once…`, `a_leader_that_signs_a_header_for_each_shred…` and `headers_of_many_slots_in_one_ancestor_wave…`.

## What is left

- **Bugs 110, 171, 175 and 249 no longer show.** For 171, none of 120 further seeds had a late block. 66, 138, 139, 182, 351 and 380 still do.
- **Bug 400.** A node whose eight partners all withhold may need repair, so the risk grows slowly from a fifth of the keys on. A stalled node should turn to others of its circle, which would have to keep sets for longer.
- **Bug 401.** When links suddenly shrink, about five blocks fail before the limits are known, and nodes say that they are overloaded. `1e09b006` lost as many on seed 1.
- **The wire is 1.58, and the aim was 1.55.**
- **Blind pushes are about a tenth of all packets** while a tenth of the nodes has just died.
- **Shown headers are still packets of their own.** A digest in the status would replace them, but partners are predictable, and the random peers are not.
- **The policy is about 2,100 words,** which is more than two pages.
- **Circles can be crowded** by an attacker that chooses many keys. Mixing the epoch into them would stop that, at the price of new partners at each epoch.
- **Not run:** the small machines, real processes at 90% of their rate, and struck blocks at 1,000 nodes.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

A node chooses its partners from its *circle*, which is about 64 members with stake that follow from the keys. It takes the nearest two, the richest, and five at various distances,
and replaces one that misses four probes. It does not probe one whose receipts show that it is up. A node serves only members of its own circle, and those that have chosen it are its *wards*.
A member stays in a circle for 2.5 s after its epoch. A leader pushes its own sets only if it has under two live peers with stake.

A *status* says which sets a node lacks, and how many shreds of each. A set that it has dropped for its disk's sake is not among them, since repair fetches that when there is room. The node sends each partner one every 25 ms while a set has stalled or it is being pushed shreds.
Otherwise it sends statuses every 100 ms, and none while the cluster is idle. When it sees the first block after a pause, it rouses its whole circle with one status.

A partner pushes a set when a status still lacks it, a round trip and 10 ms after the partner rebuilt it or last pushed it. It waits longer if the status was held up by queues,
or the ward is behind in reading. It sends somewhat more shreds than are lacking, and more again in each further round.

A node that cannot send may still receive. So a member from which no datagram comes is pushed every set *blindly* by its circle, for about a minute.
After about 10 s the whole circle has noticed, and divides each set among itself: just enough different shreds to rebuild it at 15% loss.

| what is bounded | to |
| --- | --- |
| all pushes to a node | what its other traffic leaves of its link, but at least about a tenth of it |
| all pushes from a node | what first waves leave of its link, and half of an ordinary link |
| one set, from one partner to one ward | 256 shreds of a full set |
| how long a node keeps a set for its wards | 250 ms, or 1 s while a ward lacks it |

Two *panels* of about sixteen members send their statuses to the leader too. The near panel is drawn from the first wave's heads, and answers soonest.
Attackers can become heads by standing near a leader, so the promise rests on the world panel, which is drawn from all members with stake.

A set is *short* if half of either panel lacks it when it should have arrived. A member whose statuses do not come counts as lacking, unless probes show that it is down.
So a whole block is echoed twice, unless it has one set and under 3% of packets are lost.

A short set shows what share of the first wave arrives. The leader then sends more of that set, and of every later one, in one of two ways:

- A *top-up* is further shreds down the first wave's trees. It is used while the code has enough of them, the heads are near, and the slot has not long ended.
- A *lap* goes through heads from the whole world, which serve every member themselves. A set gets up to three, within 850 ms of the first wave's end.

Both keep to what the median link has spare, and stop once most of both panels have the set.

A partner ignores a status whose stamp has not risen, unless the ward is overdue. To fit a datagram, a status raises `h`, and leaves out the slots that are farthest from the running one.
