# 85. Hostile stake had a key reported in a slot that it did not lead

## How it showed

A node went past a slot without opening it. A peer with most of the stake sent two versions of that slot, signed by itself. The node reported them as the leader's equivocation.

## Cause

The fix of [bug 19](19-no-proof-without-a-known-leader.md) took the word of over a third of the stake for who led a skipped slot.

## Fix

The wrong answer is gone: such a proof is stored and told with `leader_unknown` and its `signer`, and says only that this key signed twice.

The word of the signer itself now counts for nothing, since the proof shows that it is not honest. So one validator cannot do this while the node has the slot's epoch, whatever its stake, and the case above is fixed.
A node that has opened the slot [bars other keys for ever](123-a-forgotten-epoch-let-any-key-be-accused.md).

## What is left, and why no rule can mend it

Two hostile validators with over a third of the stake still can, and so can a follower's upstream. Once the epoch is forgotten, one such validator can, with a key that it has made up. Take a node that was away while a slot was skipped, in two runs.

1. `S` led the slot and signed twice. The node's other peers are honest, have the proof, and send it.
2. Somebody else led the slot. All the peers are hostile, `S` signs twice, and the others do as in the first run.

The node gets the same calls and the same packets in both. The brief's second promise demands a report in the first, so there is one in the second. The brief governs.
Holding the proof back until the client names the leader would mend the second run and break the first, in which no client opens the slot. The threat model promises safety with
every peer hostile, so the bug stays listed. The mark is all that can tell the client.

## Tests

The audit's `test_most_of_the_stake_cannot_have_a_proof_adopted_for_an_honest_leaders_slot` passes. So do, in `unproved_versions.rs`,
`the_word_of_a_key_that_has_signed_twice_counts_for_nothing_whatever_its_stake` and `with_every_peer_hostile_no_key_is_called_the_leader_of_a_slot_that_it_did_not_lead`.
`with_every_peer_hostile_no_proof_is_kept_against_a_key_that_did_not_lead` is the second run, and is expected to fail.
So is `no_other_key_is_accused_in_an_opened_slot_of_a_forgotten_epoch_that_listed_leaders_and_had_no_end`, which is what bug 123 leaves.

## Cost

Two more fields in the API's proof, and one byte in the file of such a proof. A node that never opened a skipped slot no longer reports it if the signer alone has the proof.

## Failed tries

None.

## Review

An independent review checked the argument. It holds for a node that never knew the leader, but the bug was wider. A node that had noted the leader, and then restarted, still took its peers'
proof against another key. It no longer does, if it has the slot's epoch and that lists no leaders, so that the note is its client's word. A note that may stem from a wrong epoch
bars nothing. `with_every_peer_hostile_no_other_key_is_accused_beside_a_noted_leader` shows it. The audit's test only lost its mark. It passes because it has a single hostile key.
