# 934. A long step of the root confirmed no proof

## How it showed

An independent tester found it, on real processes. `ListProofs` said confirmed, and no `equivocation` followed the `unconfirmed_proof`.

## Cause

The slots were judged after their blocks had left memory, and the store was not asked.

## Fix

An unconfirmed proof of such a slot is reviewed with the store.

## Tests

`wire/long_root_confirms_no_proof.py`.

## Cost

One query for each such proof.
