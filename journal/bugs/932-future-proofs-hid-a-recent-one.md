# 932. Proofs of far-future slots kept a recent one from being offered

## How it showed

An independent tester found it, on real processes. A leader signed 250 such slots twice, and a transport that was cut off then missed a true proof.

## Cause

An answer to a poll favoured the highest slots, whose proofs the transport refused.

## Fix

Future slots get one of the four places, and those that the others leave.

## Tests

`proofs_of_future_slots_keep_no_recent_one_from_being_offered`.

## Cost

None.
