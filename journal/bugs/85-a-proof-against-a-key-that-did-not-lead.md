# 85. Hostile stake had a key reported in a slot that it did not lead

## How it showed

A node went past a slot without opening it. A peer with most of the stake sent two versions of that slot, signed by itself. The node reported them as the leader's equivocation.

## Cause

The fix of [bug 19](19-no-proof-without-a-known-leader.md) took the word of over a third of the stake for who led a skipped slot.

## Fix

The wrong answer is gone: such a proof is stored and told with `leader_unknown` and its `signer`, and says only that this key signed twice.

The node still keeps and tells it, so the bug stays open for a client that ignores the mark. No fix of that is possible while promise 2 holds. A node that was away while
the leader of a skipped slot signed twice must report it. It gets the same calls and the same packets as this node did, so it cannot report the one and refuse the other.

## Tests

`with_every_peer_hostile_no_key_is_called_the_leader_of_a_slot_that_it_did_not_lead`, in `unproved_versions.rs`, passes. The audit's
`test_most_of_the_stake_cannot_have_a_proof_adopted_for_an_honest_leaders_slot` demands that no proof is kept at all, and is expected to fail.

## Cost

Two more fields in the API's proof, and one byte in the file of such a proof.

## Failed tries

None.
