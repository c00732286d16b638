# 95. An old, true proof was voided

## How it showed

A review read it in the code, and a test then showed it. A node that lacked a past epoch had a proof against the key that signed a slot's rooted block. Once that
block had left its memory, which holds the latest 4,096, a restart deleted the proof.

## Cause

A restart and a late epoch judge the proofs. Without the rooted block in memory they went by the epochs alone, although the node's last epoch may run on beyond
its true end. If slots follow consensus, that began with the change that voids a proof whose signer has no stake ([bug 19](19-no-proof-without-a-known-leader.md)).

## Fix

Before it voids the proof of such a slot, the node asks its store who signed the rooted block. An epoch is written only after the answer, so `proof_voided` still
comes before the epoch is confirmed. If the store cannot read that part of the chain's index, the epochs decide, as they did before.

## Tests

`a_restart_keeps_the_proof_against_a_rooted_block_that_has_left_memory`, and for the order of the events
`a_late_epoch_voids_the_proof_of_a_long_skipped_slot_before_it_is_confirmed`.

## Cost

One search of the chain's index for each such proof, at each start and each epoch that covers its slot.

## Failed tries

None.
