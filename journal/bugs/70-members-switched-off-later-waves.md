# 70: Members could switch off an honest block's later waves

## How it showed

From 300 ms after a slot, attackers with a tenth of 260 keys sent honest relays genuine shreds of which they really were the head: under the default map, or under map 1 with the
indices that the leader never sent. Without repair, the nodes that depended on the later waves then never got the block. If the attackers sent nothing, they had it after 461 and 549 ms.

## Cause

All the waves of a slot drew on one budget at each relay, first waves first. Once the first wave should have been over, a relay charged each shred as if it had only `2/N` of the duty,
so one shred cost about 20 ms. That rule was there to stop a leader whose map gives a relay all the duty.

## Fix

That rule is gone, since [each recipient's budget](71-relays-filled-a-link.md) now does its work, and charges a packet only to its own recipient. A first wave may use only half of that
budget's burst, so later waves win it. The slot's budget is kept apart for a node's duty as a head and as a relay. Only the leader can add to the first, and later waves have only heads.

Hostile heads can also send a later wave's unsent indices. Such a wave has no relays, so that gives no honest node anything to do.

## Tests

In `hostile_budgets`:

- `members_that_send_an_honest_block_again_under_the_default_map_do_not_stop_its_later_waves`
- `heads_that_send_a_first_waves_unsent_shreds_late_do_not_stop_its_last_resort`
- `heads_that_send_a_later_waves_unsent_shreds_give_no_honest_node_anything_to_relay`, which passed before too

## Cost

That of bug 71.

## Failed tries

An earlier try refused map 0 once map 1 was known. That mended only the first test.

## Review

An independent review looked, by reading, for other ways in which members can draw on a slot's later waves, and found none. Hostile heads can pick the shreds that reach one leaf,
and so pass its rate, but a leaf gets each shred only once under each of the two first-wave maps.
