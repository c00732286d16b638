# 87. A mended proof is told again

## How it showed

A subscriber had a proof. Its file was zeroed, the node fetched it again, and the subscriber got a second `equivocation` event for the slot.

## Cause

The fix of [bug 9](09-a-damaged-proof-was-never-fetched-again.md) tells a mended proof to every subscriber, since some replay may have had to leave it out.

## Fix

The protocol remembers that a damaged proof has been told, and reports its new copy as `ProofMended`, which is no event of the node. A subscription notes the proofs that its
replay had to leave out, and gives only those, as replayed, when they are mended.

## Tests

`a_subscriber_that_has_had_a_proof_is_not_told_again_when_it_is_mended`, in the node's `faults.rs`. It used to wait until a subscriber without a replay was told the mended proof, which is
the same bug. It now waits for a subscriber whose replay met the damage, and demands that none of the three is told after that. The explorer now refuses any proof that a node tells twice.

## Cost

40 bytes for each damaged proof, in the node and in each subscription that is owed it.

## Failed tries

Each subscription remembered the proofs that it had given, and skipped a repeat. The test passed, but the explorer's seed 410007116 failed with "skips or reorders live
events": a subscription must give every live event of the node. The filter was taken out again.

## Review

An independent review read the orders in which a replay, the damage and the mending can come, and changed nothing. It checked the changed test, which asserts of three subscribers what the
old one did of one, and the explorer's new check, which only adds a refusal.
