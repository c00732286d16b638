# 19. A node that did not know the leader never reported an equivocation

## How it showed

A node that had restarted, had been away, opened no slots, or was 64 epochs further on refused the proof that its peers had. It did so even
if it had rooted one of the two versions.

## Cause

A proof counted only against the leader that an epoch or an opening named, and halves waited for an opening that never came.

## Fix

The signer of a slot's rooted block stands for its leader, and the store names it for blocks that have left memory. A root has the slot's
versions compared, and voids a proof against any other key. Halves do not wait once the root has reached their slot.

A skipped slot has no rooted block. Its proof is adopted once members with over a third of the stake have each sent both halves
(`equivocation/vouches.rs`). To make that mean something, a node never shows two conflicting shreds that it has not adopted as a proof.

What is left is bug 80: a skipped slot, with unlisted leaders, whose proof less stake than that can send.

## Tests

In `unproved_versions.rs`: `a_node_that_restarts_between_two_versions_…`, `a_node_that_was_away_for_a_slot_…`, `a_second_version_of_a_rooted_block_…`,
`the_store_names_the_signer_of_a_rooted_block_…` and `a_node_that_was_away_for_a_skipped_slot_…`. The three tests after those check that no false proof is adopted.
`proofs_of_forgotten_slots_are_kept_and_served…` asserted that a true proof is refused. It now asserts that it is adopted, and that false ones are not.

## Cost

The proof of a skipped slot takes as many polls as reach a third of the stake, which is minutes among 2,000 validators. Over a third of the stake, if hostile,
can have a node report a key that signed twice in a skipped slot which it did not lead. A node that was away sees the same packets in both cases, so it
cannot report the one and refuse the other. A key that signed once is never accused.

## Failed tries

None.
