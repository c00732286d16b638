# 284. `watch` left out the signer of a voided proof, and a long call gave `UNKNOWN`

## How it showed

An independent tester of the clients found it on real processes, at `591456a`. `kestrel watch` did not say which of a slot's proofs `proof_voided` meant. And `AddEpoch` of 2,000 validators without the token gave `UNKNOWN`, where the .proto promises `RESOURCE_EXHAUSTED`.

## Cause

The command had no case for that event's detail. The error of the limit on length was passed on as it was.

## Fix

Both forms of `watch` name the signer. The limit has its own status.

## Tests

`a_voided_proof_is_told_with_its_signer` and `a_call_without_the_token_that_sends_too_much_is_told_so` fail without the fix.

## Cost

None.

## Failed tries

None.

## Review

An independent tester reran the finder's script on real processes at `cccee4d`, and attacked the fix. Both answers were right. The new message lacked the word "limit", which an older test looks for, and was reworded.
