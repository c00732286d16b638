# 241. A joiner never got the proof of a skipped slot before its start

## How it showed

Epochs began at slots 10 and 20. The leader of slot 12 signed twice, the chain skipped that slot, and all four nodes kept the proof. A fifth joined at slot 21 with only the epoch from 20, as the
guide allows, and filled in to genesis. It never had the proof. Found by an independent tester of the operator's tools, on real processes at `8100249`.

## Cause

The validator file has no last slot, so at the joiner it seemed to govern slot 12. Since [bug 20](20-a-late-joiner-adopted-a-false-proof.md) it names no leader there. But it still ruled the true leader out,
so the peers' vouches were never counted.

## Fix

An epoch is only a *guess* for a slot if it has no last slot, begins before that slot, and is earlier than the epoch of the start, and if the client has not named the slot's leader.

- The peers that vouch outweigh a guess. As in [bug 80](80-the-leader-of-a-skipped-slot-is-unknown.md), they and the signer need over a third of the stake, and the proof is marked `leader_unknown`.
- The guess may be right, so they must also be two validators with stake, as [bug 85](85-a-proof-against-a-key-that-did-not-lead.md) says of a node that has the epoch. A follower believes its upstream.
- Such a proof is always rationed. A note that an epoch rules out still admits nothing.
- No guess voids that proof or puts it in doubt, at a start or with a later epoch. A start knows it by its ground, which is not the validator file. Every other proof is judged as before.

## Tests

In `missing_epochs.rs`, these fail without the fix:

- `a_joiner_gets_and_keeps_the_proof_of_a_skipped_slot_whose_epoch_it_lacks`
- `a_joiner_keeps_that_proof_whenever_it_crashes_while_it_forgets_the_earlier_epochs`
- `it_takes_two_validators_with_over_a_third_of_the_stake_to_outweigh_a_joiners_epoch`
- `an_epoch_that_surely_governs_a_slot_before_the_start_voids_and_bars_other_keys_proofs`

`a_joiner_believes_no_peers_against_the_epoch_that_it_starts_in` and `an_open_epoch_still_voids_the_proof_and_the_note_that_a_joiner_had_by_the_validator_file` guard against believing too much, and passed before.
On real processes the case above failed before the fix, and holds with it.

## Cost

No format changes. Bug 85 now reaches those slots of a joiner: two hostile validators with over a third of the stake can have a marked proof kept against any key, ten a second at most. That holds
even if the joiner was given the slot's epoch, unless that has a last slot, since it cannot tell that no other follows.

If the signer has no stake any more, one peer's word is not enough, whatever its stake.

A ground does not say whether a proof is marked. So a start also spares a proof that an added epoch let in before the node was told to join, and that a guess rules out. That takes a copied folder
with the epoch which voided the proof, and neither record of the voiding.

## Failed tries

None was built. Treating every slot before the start like a forgotten one was weighed. One validator could then accuse a made-up key, even in the epoch of the start, and a note by the wrong
epoch would admit one peer's proof. And no open epoch would void a false proof that the node had taken by the validator file before it was told to join.

## Review

An independent tester attacked the fix on real processes at `0a00b62`, and found no fault.
