# 293. A joiner kept a false proof, unmarked, that had come before its start was named

It was at first fixed only in part.

## How it showed

An independent tester of the core found it on real processes, at `591456a`, 3 times of 3. An empty node took a proof against the key that the validator file had for a skipped slot. Its client then gave a later epoch and called `StartFrom`, as the guide says. The proof stayed for ever, without `leader_unknown`, although another key had led (P5).

## Cause

A joiner is given no earlier epochs, and does not believe its own for slots before its start. But what it had believed until then was not judged again.

## Fix

The store gives a proof `leader_unknown` whenever it reads it, if its slot is before the start and has no rooted block.

## What is left

The event that was told before the start was named is not taken back, and a replay of recent events repeats it as it was.

## Tests

`a_proof_from_before_the_start_names_no_leader_unless_its_slot_has_a_rooted_block` fails without the fix. `a_joiner_tells_its_subscribers_that_it_no_longer_knows_who_led_an_earlier_slot` is expected to fail, and shows what is left.

The store's test of failures at any step names a start after one of its proofs, and now expects that one to be marked until its slot is rooted.

## Cost

A true proof that came so early gets the mark too.

## Failed tries

- Naming a start put the earlier proofs in doubt, and each was told again with the mark. The explorer objected in 16 of 600 seeds that a proof was told twice (P34).
- `proof_voided` then came between the two. An independent tester lost true proofs that way ([303](303-a-second-start-deleted-proofs.md), [306](306-proofs-that-a-start-set-aside-never-came-back.md)), and found that a crash could still leave a false one unmarked ([304](304-a-crash-after-a-start-left-a-proof-unmarked.md)). That was undone, with its test.

## Outcome

Closed by [confirming leaders apart from proofs](../confirmed-leaders.md) (`8af410bb`). The marked test was replaced by `a_rooted_block_confirms_the_proof_against_its_signer_even_if_it_is_filled_in`, which passes.
