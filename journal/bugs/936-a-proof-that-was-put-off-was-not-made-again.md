# 936. A proof that the ration put off was not made again

## How it showed

An independent tester found it, on real processes. Of 200 second versions of rooted slots, 92 were reported.

## Cause

A comparison that had begun before the store had written the second shred ended the slot's turns.

## Fix

A comparison includes the witnesses that are on their way to the disk. A slot keeps its turns while another comparison is due, or while it has a conflict.
Each sweep makes eight proofs again that were put off.

## Tests

`a_proof_that_the_ration_has_put_off_is_made_again`.

## Cost

None.
