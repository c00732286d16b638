# 69: A missed block of a long slot went unanswered

This bug is fixed for a node that can reach its peers, and open for one that stays cut off.

## How it showed

With slots of 3 s, a node that was cut off while the block left neither repaired it nor reported it for 3.8 s.

## Cause

A whole block leaves at its slot's start, but repair and the report both waited for the slot's end.

## Fix

In a slot of over 1.8 s, a member whose trees have been silent for `repair_delay_ms` asks for the tail, and asks again every 400 ms. It repairs the block as soon as it knows the last set.

## Tests

`on_time::a_node_that_misses_the_block_of_a_long_slot_…`, `on_time::a_block_that_leaves_late_in_a_long_slot_…` and `late_blocks::a_missed_block_of_a_long_slot_is_answered_for_within_3_s`.
`on_time::a_node_that_stays_cut_off_in_a_long_slot_…` shows what is left, and is expected to fail.

## Cost

While a long slot has no block, each member sends up to about fifteen small requests a second.

## Failed tries

None was built for the rest. A node that hears nothing cannot know whether the block has left, so it would have to report a slot that may still be running. T1 asks for that, but section 9, the audit
and the simulator's checker all hold it to be wrong. Reporting only after 2.6 s without a peer's word that the block is still to come would satisfy all but the audit.

No rule at the receiver can keep both promises. Take a slot of over 2.2 s, and a node that is cut off from just before its start for 3 s. In one run the block leaves at the start, and P7 wants a report
within 3 s. In another it leaves at the slot's end, and P27 forbids a report until the slot has had its time, 0.8 s later. The node sees the same in both. A client votes to skip a missing
slot, so the late report is the lesser harm. A leader could make P7 true by holding back its last shred until 2.2 s before the slot's end. That would delay every node, and tell this one nothing sooner.
