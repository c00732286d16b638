# 217. An opening of an old slot was not checked against the chain

## How it showed

An independent tester suspected it from reading, and a test showed it.
If slots follow consensus, a slot before the latest 4,096 roots could be opened with another leader than the signer of its block, and got no `missing` if it was skipped (P82, P83).
S1 stated that limit, but the .proto and the guide did not.

## Cause

The protocol remembers only the end of the rooted chain.

## Fix

The node looks such a slot up in the store first, as it does for an old epoch. An opening of a slot whose epoch is forgotten still changes nothing.

## Tests

`an_opening_before_the_remembered_roots_is_checked_against_the_store` fails without the fix.

## Cost

One read for such an opening, which can fail with `DATA_LOSS` or `UNAVAILABLE` while the index of the chain is damaged. The simulator still opens slots without it.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `f97f98a`, found no new fault in it, and found the changed tests as strict.
