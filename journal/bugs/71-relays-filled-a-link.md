# 71: Hostile leaders had honest relays fill a node's link

## How it showed

Hostile leaders held back three slots and released them together. Honest heads sent 216 Mbit/s to a link of 125. In `jams-together`, seed 1, three of 39 nodes never completed an honest block.

One slot was enough, with a map in which the heads served the victims and everyone else stood behind one relay: 484 Mbit/s in a later wave, and 279 in a first wave.

## Cause

Each slot had a budget of its own, and nothing limited their sum. And a head read its part of that budget from the map, by the mean share of the recipients that heads serve.

## Fix

Each recipient has a budget at each relay, for everything but first waves at their proper time. A relay's share is the mean of its chance of being a head under the default map, and of an equal
share. No signed map changes that, and the shares add up to one for any stakes.

One budget for all would let a hostile leader use it up, and so switch off an honest leader's later waves. So the leaders that draw on it at once divide it, and a current slot counts four times.

A first wave gives a few nodes most of the duty on purpose, so it still goes by its map. A head now goes by the recipient that the heads serve most.

## Tests

- `hostile_budgets::a_map_whose_other_members_stand_behind_one_relay_cannot_have_a_leafs_link_filled`
- `hostile_budgets::hostile_leaders_that_save_up_scattered_slots_cannot_have_a_leafs_link_filled`
- `hostile_budgets::no_first_wave_has_its_heads_fill_a_leafs_link_during_the_next_slot`
- `hostile_budgets::hostile_leaders_cannot_use_up_the_budget_that_an_honest_leaders_later_waves_need`, which passed before too, and fails if leaders do not divide the budget
- `late_blocks::hostile_slots_together_make_no_honest_block_late` runs `jams-together` on its own seed, which was the late one of seeds 1 to 4.

On seeds 1 to 3 and 7001 to 7020 no block was late. On seed 7003 the checker objects, as it did before the fix, that four nodes end unready. They are right to: jammers lead the last
two slots, nearly all other nodes have those blocks, and the scenario has no repair.

## Cost

Honest later waves of several slots now share one spare capacity at each recipient, and what exceeds it is left out. A node that relays a later wave lays out the slot's default map too.
These are seeds 1 to 3, before and after, with waits in ms:

| | p99 | worst block | wire |
| --- | --- | --- | --- |
| `small-ledger` | 210, 210 | 260, 260 | 1.41, 1.41 |
| `rough-links` | 543, 528 | 677, 677 | 2.78, 2.83 |
| `broken-paths` | 186, 185 | 545, 557 | 1.31, 1.31 |
| `ambush` with 200 nodes and 7 slots | 353, 342 | 371, 361 | 1.74, 1.78 |
| the same with 600 nodes, seeds 1 and 2 | 385, 447 | 399, 467 | 1.71, 1.73 |
| the same with 2,000 nodes and 6 slots, seed 1 | 688, 631 | 717, 642 | 1.83, 1.92 |
| `home-links` | 371, 371 | 373, 373 | 1.62, 1.62 |
| `slots-in-a-row` | 307, 335 | 409, 420 | 1.87, 1.89 |

No block was late in any of them. A relay may always be three packets ahead, so among 10,000 nodes the burst is about 0.6 s of the spare capacity, and not 0.2.

## Failed tries

An earlier try gave a relay 1.25 times its share of the stake or of the keys, whichever was more. With uneven stakes those shares add up to about twice the spare rate.

## Review

An independent review found that a leader's part of a budget can be too small: [bug 110](110-hostile-neighbours-starve-later-waves.md). It also tried these, and no block was late:

- Six honest leaders in turn, and a node that depends on all their later waves. It waited up to 836 ms, and 816 with the budgets switched off. That is now a test.
- 100 nodes with steep stakes, the richest ten down, and three that depend on the later waves. No shred was left out. Larger clusters were not tried.

The least burst of three packets is each leader's own, and `docs/protocol.md` now says so. It was not attacked at 10,000 nodes.

Seed 7003, which the review did not rerun, is a false alarm as described above: D4 has a node not be ready while most of the stake names a block that it lacks. The checker was given no excuse for it.
The test's further seeds had been added only to keep it failing while the bug was open. The test of bug 65 only lost its mark.
