# 9. A damaged proof was never fetched again

## How it showed

With both copies in its file zeroed, a proof was never reported again, although three peers had it.

## Cause

The file's name counted as a held proof, so the node listed the slot in its status requests and no peer offered it.

## Fix

A read that finds a proof damaged reports that, as for a block, and each step of the scrub reads one proof. The protocol then forgets the
proof, so peers offer it, and the new copy replaces the file. Nothing is deleted first.

## Tests

`a_damaged_proof_is_fetched_again_once_a_replay_or_the_scrub_has_found_it`, in the node's `faults.rs`.

## Cost

One small read in each step of the scrub.

## Failed tries

None.

## Review

An independent review took the fix out. The test, which takes 3 s with it, had not ended when it was stopped after 100 s. That a mended proof is told again breaks
"once for each slot", and is [bug 87](87-a-mended-proof-is-told-again.md).
