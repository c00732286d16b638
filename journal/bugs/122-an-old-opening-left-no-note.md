# 122. An opening behind 16,384 others left no note

## How it showed

A node opened a skipped slot after 16,400 later ones, or opened as many after it during a halt. It never reported that slot's equivocation, which one peer had.
Found by an independent tester of the fixes of bugs 80, 86 and 107, on real processes.

## Cause

The leader was noted when the root passed the slot, from a table of 16,384 openings. That table threw out its lowest slot, even if that had just been put in.

## Fix

The leader is noted when the slot is opened, as [bug 128](128-a-stop-lost-the-notes-of-skipped-slots.md) tells. The table makes room before it takes a slot, so the opening also voids other keys' proofs.

## Tests

In `unproved_versions.rs`: `a_slot_that_is_opened_behind_very_many_others_has_its_proof_taken_from_one_peer` and `a_slot_has_its_proof_taken_however_many_have_been_opened_since_in_a_halt`.

## Cost

That of bug 128. A proof that rests on a note alone is told with `leader_unknown`.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `c98a642`, and attacked the fix. What it found there is bugs 163, 164 and 172.
