# A replaced signer came back and threw out its replacement

## How it showed

A signer was cut off for 80 s, and another took its place. When the link returned, the first connected again, and the second exited. That happened in one of two such runs.

## Cause

The newest connection always won. A signer learns that it was replaced only on its own connection, and that had timed out.

## Fix

A signer says when it started, and whether it has been the signer before. If it has, it does not take the place of a connected one that started later. A new process always does, whatever its clock says.

## Tests

`a_signer_that_was_replaced_unawares_does_not_throw_out_its_replacement`.

## Cost

Two optional fields in `SignerMessage`. If the replacement's clock is behind by more than the first signer's age, the first still wins.

## Failed tries

None.

## Review

An independent review read the orders in which two signers can connect, and found nothing new. No existing test was changed.
