# 21. `verify-proof` rejected true proofs

## How it showed

With slots that follow consensus and no listed leaders, `kestrel verify-proof` called every proof "not valid", and said that no epoch
governed its slot.

## Cause

It asked the epoch for the slot's leader, whom only a running node's client names.

## Fix

Where the epoch names no leader, the command checks the conflict, both signatures, and that the signer has stake in the slot's epoch. It
says that the ledger must tell whether that key led the slot.

## Tests

In `proofs_under_consensus.rs`: `a_true_proof_is_valid_although_the_validator_file_lists_no_leaders`, and
`without_listed_leaders_a_proof_needs_good_signatures_of_a_key_with_stake` for what must still be rejected.

## Cost

None.

## Failed tries

None.

## Review

An independent review read the command. Without listed leaders it checks stake and both signatures, and does not call the signer the leader.
