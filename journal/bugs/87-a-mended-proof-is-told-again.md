# 87. A mended proof is told again

## How it showed

A subscriber had a proof. Its file was zeroed, the node fetched it again, and the subscriber got a second `equivocation` event for the slot.

## Cause

The fix of [bug 9](09-a-damaged-proof-was-never-fetched-again.md) tells a mended proof to every subscriber, since some replay may have had to leave it out.

## Fix

Open.

## Tests

`a_subscriber_that_has_had_a_proof_is_not_told_again_when_it_is_mended`, in the node's `faults.rs`, is expected to fail.

## Cost

None.

## Failed tries

Each subscription remembered the proofs that it had given, and skipped a repeat. The test passed, but the explorer's seed 410007116 failed with "skips or reorders live
events": a subscription must give every live event of the node. The filter was taken out again.
