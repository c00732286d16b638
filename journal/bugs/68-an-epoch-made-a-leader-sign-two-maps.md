# 68: An epoch just before its slot made a leader sign two maps

## How it showed

A leader was given an epoch 30 ms before a slot that it led under both. All 19 other nodes saw two maps under id 1, and the first wave served none of them.

## Cause

The epoch ended the broadcast that had been planned and announced. The leader then planned the slot afresh, with a new map under the same id.

## Fix

A leader remembers which live slots it has planned. A second plan uses the default map, as a process does that started too late to know what was announced.

## Tests

- `second_maps::an_epoch_that_reaches_a_leader_just_before_its_slot_does_not_make_it_sign_a_second_map`
- `on_time::an_epoch_that_comes_just_before_its_first_slot_does_not_have_that_slots_map_signed_twice`

## Cost

That one slot has no zones and no measured rate, so its first wave is larger and slower than usual.

## Failed tries

At first the slots were also remembered through a step of the clock. `a_leader_probes_ahead_of_its_slots_again_after_a_step` then failed: after a clock that had been 5 s fast was
put right, several slots went without a map. Peers refuse a map that comes so early, so such a slot is planned afresh, as before.

## Review

An independent review looked for another way to a second plan, by reading: through a restart, a step of the clock, a slot that is dropped as late, and slots that follow consensus. It found
none but the step of the clock that is described above.
