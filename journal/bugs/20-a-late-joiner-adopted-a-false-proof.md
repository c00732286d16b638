# 20. A late joiner adopted a false proof

## How it showed

A founder signed two versions of an old slot that it had not led. A node that had joined late adopted that as a proof, told its
client and kept it, although its own rooted block of the slot had another signer.

## Cause

A joiner needs no epochs from before its start, so it judges those slots by the validator file. The guard against that went by the
first block of the chain, which is absent while the start is being fetched, and moves back as the chain is filled in.

## Fix

The guard goes by the start that the client named, which is on disk and does not move. Before that start, a proof must accuse the signer of the
rooted block ([bug 19](19-no-proof-without-a-known-leader.md)). One that was adopted before the start was named is voided when its slot is filled in.

## Tests

In `missing_epochs.rs`: `a_former_leader_gets_no_proof_adopted_for_a_slot_that_has_been_filled_in` and
`a_former_leader_gets_no_proof_adopted_for_a_slot_before_a_start_that_is_still_being_fetched`, and
`a_joiner_judges_the_proof_of_a_filled_slot_by_its_rooted_block`.

## Cost

None.

## Failed tries

None.

## Review

An independent review read the fix and its tests, which only lost their marks, and found nothing.
