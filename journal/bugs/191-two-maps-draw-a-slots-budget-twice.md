# 191. A slot's waves under different maps each get its whole budget (open)

## How it showed

An independent tester of the core found it on real processes, at `d1fd3b9`, with a leader that was played by hand.
The leader sent its block under its own map to one head, and under the default map to the others. A leaf was sent 19 to 20 Mbit/s for 300 ms on a link of 20, of which 8 were spare.
The next honest block needed a later wave there, and was not late.

## Cause

It is what is left of bug 71. Each head charges its own budget by its share of one wave's map, so the shares add up to one for each map.

## Fix

None was tried. Left to try: count the default map as spare traffic at a node that knows the first wave's map, without bringing back bug 70.

## Tests

`the_waves_of_a_slot_under_two_maps_share_one_budget` is expected to fail.

## Cost

None.

## Failed tries

None.
