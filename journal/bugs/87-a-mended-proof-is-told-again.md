# 87. A mended proof is told again

## How it showed

A subscriber had a proof. Its file was zeroed, the node fetched it again, and the subscriber got a second `equivocation` event for the slot.

## Cause

The fix of [bug 9](09-a-damaged-proof-was-never-fetched-again.md) tells a mended proof to every subscriber, since some replay may have had to leave it out.

## Fix

The protocol remembers that a damaged proof has been told, and reports its new copy as `ProofMended`, which is no event of the node. A subscription notes the proofs that its
replay had to leave out, and gives only those, as replayed, when they are mended.

## Tests

`a_mended_proof_is_told_only_to_a_subscriber_whose_replay_lacked_it`, in the node's `faults.rs`. The explorer also refuses any proof that a node tells twice.

The test before it damaged a proof that a subscriber had read. The index's cache hides such damage, so nothing was mended, and it passed 20 runs of 20 with the fix undone.
With the scrub on, a fresh reader still could not read the proof after a minute. That was not traced.
So the test now damages the proof before the start, and checks a subscriber without a replay. It fails with the fix undone.

## Cost

40 bytes for each damaged proof, in the node and in each subscription that is owed it.

## Failed tries

Each subscription remembered the proofs that it had given, and skipped a repeat. The test passed, but the explorer's seed 410007116 failed with "skips or reorders live
events": a subscription must give every live event of the node. The filter was taken out again.

## Review

An independent review read the orders in which a replay, the damage and the mending can come, and changed nothing. It checked the changed test, which asserts of three subscribers what the
old one did of one, and the explorer's new check, which only adds a refusal.
