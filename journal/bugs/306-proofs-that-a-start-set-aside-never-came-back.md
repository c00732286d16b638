# 306. Proofs that a start had set aside never came back

## How it showed

An independent tester of the fix of [bug 293](293-a-joiner-kept-a-false-proof-unmarked.md) found it on real processes. Of 70 true proofs before the start, 16 to 29 were never told again, in 5 runs of 6 (P34). No release had that fix.

## Cause

The ration of proofs let only about 40 back at once. The rest could not be judged once their epoch was forgotten.

## Fix

The first fix of bug 293 was undone. The mark is now given when a proof is read, so a start writes and deletes nothing.

## Tests

`no_start_deletes_a_proof_although_another_replaces_it_at_once` sees that no proof is set aside, and fails with the first fix.

## Cost

None.

## Failed tries

None.

## Review

An independent tester reran the finder's script at `1ef9e49`, and attacked the fix. All 70 proofs were kept.
