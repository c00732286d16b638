# 304. A crash just after a start left a false proof unmarked

## How it showed

An independent tester of the fix of [bug 293](293-a-joiner-kept-a-false-proof-unmarked.md) found it on real processes. With syncs of 200 ms, a kill about 900 ms after `StartFrom` left the proof as it was before that fix, 6 times of 6.

## Cause

The first root could reach the disk before the marks.

## Fix

The first fix of bug 293 was undone. The mark is now given when a proof is read, so a start writes and deletes nothing. That left [bug 311](311-filling-in-unmarked-a-proof-after-a-crash.md).

## Tests

`a_proof_from_before_the_start_names_no_leader_unless_its_slot_has_a_rooted_block` opens a store that has a start and no mark, and fails without the fix.

## Cost

None.

## Failed tries

None.
