# 191. A slot's waves under different maps each get its whole budget (open)

## How it showed

An independent tester of the core found it on real processes, at `d1fd3b9`, with a leader that was played by hand.
The leader sent its block under its own map to one head, and under the default map to the others. A leaf was sent 19 to 20 Mbit/s for 300 ms on a link of 20, of which 8 were spare.
The next honest block needed a later wave there, and was not late.

## Cause

It is what is left of bug 71. Each head charges its own budget by its share of one wave's map, so the shares add up to one for each map.

## Fix

None was found. The heads of the two waves would have to know of each other's map, as in [bug 111](111-first-waves-flood-for-a-round-trip.md), and the leader chooses who is told.

## Tests

`the_waves_of_a_slot_under_two_maps_share_one_budget` is expected to fail.

## Cost

None.

## Failed tries

In the test, one map sends the leaf 122 Mbit/s and two send it 242.

- The default map counted as spare traffic at a node that knew the first wave's map. That left 242, since the recipient's budget comes on top of the slot's.
- Such a node relayed nothing under the default map. That gave 122, and the test passed. But a leader that announced its map only to its one head and the leaf still drew 242. It would have mended only the test, so it was left out.
