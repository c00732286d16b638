# 72: Heads never found out that they had maps of their own

## How it showed

A leader signed each of 398 heads a first wave's map in which that head had all the duty. At 15% loss five never found out, and sent 2,238 Mbit/s to one link of 1,000.
With a map for each head in a later wave, a leaf was sent 153 Mbit/s where it had room for 85.

## Cause

A node that already knew the map to be contested ignored further parts, and a head showed its map only once, to two peers. The maps of later waves are not compared, and
each head believed up to twice its share of the stake or of the keys, whichever was more.

## Fix

A node keeps both conflicting parts, and sends them once to each peer that shows it the map. Those packets can be lost too, so a node shows the map again after every 256 shreds
that it relays under it. A head that floods therefore asks hundreds of peers a second.

The maps of later waves are still not compared, and no longer need to be: no map raises [a recipient's budget](71-relays-filled-a-link.md). Comparing them would have every node check
up to 30 more signatures in each slot, and would take longer than such a wave lasts.

## Tests

In `contested_maps`:

- `in_a_large_cluster_every_head_that_was_signed_a_map_of_its_own_finds_out`
- `a_head_that_was_cut_off_while_the_maps_were_compared_finds_out_once_it_relays`
- `later_waves_with_a_map_for_each_head_reach_a_leaf_no_faster_than_it_has_room`

## Cost

Two more copies of the map for every 256 shreds that a node relays in a first wave. A head still believes its own first wave's map for the round trip or two that it takes to find out.

## Failed tries

None.

## Review

An independent review found a way round the fix. A head counted only the shreds that came from a parent. One that got the sets by another wave sent on all that it rebuilt (R3), and never
showed its map again. Those shreds now count too, and `a_head_that_relays_only_what_it_has_rebuilt_finds_out_too` fails without that.

The round trip in which a head believes its map can make a block late: [bug 111](111-first-waves-flood-for-a-round-trip.md).
