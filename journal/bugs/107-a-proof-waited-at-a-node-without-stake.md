# 107. A proof waited at a node without stake

This bug is open.

## How it showed

In one of 1,500 runs of the explorer, a member without stake proved an equivocation while the only other running node was down. That node had the
slot's rooted block, and had not reported the proof 48 s after it came back.

## Cause

Nobody polls a node without stake, so it sends its proofs in turn, two a second, each to one random peer. It cannot tell which of them the peer
lacks. Proofs are kept for ever, so a round takes ever longer, and a turn is lost if the peer is down or cannot take the proof.

## Fix

None yet. The node's own `AskStatus` lists the slots of its proofs, so the peer that it polls could ask back for those that it lacks. Two
followers that each refuse a proof of the other must then not ask each other for ever.

## Tests

`a_proof_that_only_a_member_without_stake_has_does_not_wait_for_all_its_other_proofs` is expected to fail.

## Cost

None.

## Failed tries

None.
