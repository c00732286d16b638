# 62: Replays pushed out the shreds that waited for their slot

## How it showed

A stranger repeated one recorded shred of each sender. A block whose shreds had all come was then not there when its slot was opened.

## Cause

Copies were kept like any other packet, and counted against their true sender, who then lost its oldest.

## Fix

A waiting packet is known by its slot, sender and MAC, and a copy is dropped.

## Tests

`replays::replayed_shreds_do_not_push_out_those_that_wait_for_their_slot_to_be_opened`.

`consensus_slots::a_flood_for_unopened_slots_is_bounded_and_pushes_out_only_itself` flooded with 20,000 copies of one shred, which now fill nothing. It floods with
20,000 different packets, and its assertions are the same.

## Cost

None beyond that of [bug 61](61-junk-slowed-every-opening.md).

## Failed tries

None.

## Review

An independent review checked, by reading, that the MAC covers the route and every byte of a shred, so that an altered packet cannot take a true one's place as its copy.
The changed flood fills the room as the old one did, and has the same assertions.
