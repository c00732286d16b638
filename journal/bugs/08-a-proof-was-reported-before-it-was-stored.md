# 8. A proof was reported although its write had failed

## How it showed

A node with a full disk told its client of a proof. After a restart it no longer had it.

## Cause

The event was sent on the result of the proof's first write, whatever that was. The explorer's model excused such proofs.

## Fix

The event waits for a write that succeeds. The proof is still pushed to peers at once. The explorer's excuse, `unsure_proofs`, is gone.

## Tests

In `unproved_versions.rs`: `a_proof_is_reported_only_once_it_is_on_disk`. The explorer now checks that every proof which was told survives a restart.

## Cost

A node whose disk is failing reports an equivocation only when the disk works again.

## Failed tries

None.

## Review

An independent review read the paths of a failed, a voided and a repeated write, and found nothing. The explorer's model lost an excuse, and gained none.
