# 303. A second start deleted true proofs

## How it showed

An independent tester of the fix of [bug 293](293-a-joiner-kept-a-false-proof-unmarked.md) found it on real processes. `StartFrom` was repeated with another block, after a disk fault or a typing mistake. 3 of 3 and 19 of 20 proofs that had been told were gone for good (P34). No release had that fix.

## Cause

That fix had the proofs adopted again, so they counted as not on disk while they were rewritten. The second call deleted such proofs.

## Fix

The first fix of bug 293 was undone. The mark is now given when a proof is read, so a start writes and deletes nothing.

## Tests

`no_start_deletes_a_proof_although_another_replaces_it_at_once` fails with the first fix.

## Cost

None.

## Failed tries

None.

## Review

An independent tester reran the finder's script at `1ef9e49`, and attacked the fix. All 23 proofs were kept.
