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

Their word only admits the proof. Unless the node can tell the leader itself, the proof is stored and told with `leader_unknown`. A follower takes its upstream's word.

What is left is [bug 80](80-the-leader-of-a-skipped-slot-is-unknown.md).

## Tests

In `unproved_versions.rs`: `a_node_that_restarts_between_two_versions_…`, `a_node_that_was_away_for_a_slot_…`, `a_second_version_of_a_rooted_block_…`,
`the_store_names_the_signer_of_a_rooted_block_…` and `a_node_that_was_away_for_a_skipped_slot_…`. The three tests after those check that no false proof is adopted.
`proofs_of_forgotten_slots_are_kept_and_served…` asserted that a true proof is refused. It now asserts that it is adopted, and that false ones are not.

## Cost

The proof of a skipped slot takes as many polls as reach a third of the stake, which is minutes among 2,000 validators. Each such proof costs a query of the store.
The API's proof has two more fields, and a client must look at `leader_unknown` before it takes the signer for the leader.

## Failed tries

None.

## Review

An independent review found four gaps in the rule for skipped slots. Each has a test in `unproved_versions.rs` that fails with its mend taken out.

- Over a third of the stake could have a key reported as the leader of a slot that it did not lead, although no false proof may be adopted even if every peer is hostile.
  Hence `leader_unknown`: `with_every_peer_hostile_no_key_is_called_the_leader_…`.
- They could do so in a slot whose rooted block had left memory, and that barred the proof against its signer. The store is now asked first: `with_every_peer_hostile_no_proof_bars_…`.
- A late epoch without listed leaders left a proof against a key that has no stake in it: `a_late_epoch_voids_a_proof_whose_leader_is_unknown_…`.
- A follower whose upstreams have little stake never got such a proof: `a_follower_gets_the_proof_of_a_skipped_slot_…`.

It checked `proofs_of_forgotten_slots_…`. The old test demanded that a true proof be refused, against promise 2. The new one keeps its false proof, and adds two.

A second review found that voiding a proof whose signer has no stake also voided true ones: see [bug 95](95-an-old-true-proof-was-voided.md).
