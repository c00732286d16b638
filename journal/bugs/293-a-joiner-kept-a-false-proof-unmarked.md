# 293. A joiner kept a false proof, unmarked, that had come before its start was named

## How it showed

An independent tester of the core found it on real processes, at `591456a`, 3 times of 3. An empty node took a proof against the key that the validator file had for a skipped slot. Its client then gave a later epoch and called `StartFrom`, as the guide says. The proof stayed for ever, without `leader_unknown`, although another key had led (P5).

## Cause

A joiner is given no earlier epochs, and does not believe its own for slots before its start. But what it had believed until then was not judged again.

## Fix

Naming a start voids the proofs before it, but keeps their halves. Each is then adopted and told again, with `leader_unknown`.

## Tests

`a_joiner_no_longer_says_who_led_a_skipped_slot_whose_proof_came_before_its_start_was_named` fails without the fix.

## Cost

A true proof that came so early gets the mark too. One that is not on disk yet at that moment is voided, and must come from a peer again.

## Failed tries

At first no `proof_voided` came between the two. The explorer objected in 16 of 600 seeds that a proof was told twice (P34).
