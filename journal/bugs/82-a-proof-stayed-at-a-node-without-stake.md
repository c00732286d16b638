# 82. A proof stayed at a node without stake

## How it showed

Once the explorer demanded proofs, seed 362 failed: one validator had been down when a proof was pushed, and only a member without stake still had it.

## Cause

After its first push, a proof spreads only in answer to polls, and nodes poll only members with stake, or their upstreams.

## Fix

A node without stake sends its proofs in turn, two a second, to the peers that it polls.

## Tests

`a_proof_that_a_member_without_stake_made_while_it_was_cut_off_reaches_the_validators`, in `unproved_versions.rs`.

## Cost

Such a node reads two proofs and sends four packets a second, for as long as it has any proof. A peer that has the proof drops them without a signature check.

## Failed tries

None.

## Review

The explorer's seeds 103621 and 410007116 had failed with "never reports an equivocation". An independent review saw both fail so with only this fix taken out, and pass with it.
1,500 fresh seeds, from 7700000 on, passed.
