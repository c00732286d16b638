# 109. A flood in a validator's name keeps a stalled validator from being answered

## How it showed

This bug is open. A review of the fixes of bugs 57 and 98 found it. A validator that had lost its disk, among peers with new transport keys, did not replay in 10 s while a stranger
sent those peers `Hello`s from its listed address. One that had moved was kept out by `Hello`s that only named its key.

## Cause

A `Hello` cannot be told from a forged one without checking its signature. So the forged ones use up the validators' budget for cookies, or the 200 signature checks a second.

## Fix

None yet. What is left to try is a MAC in the `Hello`, which is cheap to check. It would serve only a validator that knows its peer's present key.

## Tests

`a_flood_that_forges_a_validators_address_does_not_delay_a_stalled_validator` and `a_flood_in_a_validators_name_does_not_delay_a_stalled_validator_that_has_moved` are expected to fail.

## Cost

None.

## Failed tries

None was built. A budget for each validator fails to a flood in the stalled one's name, and one for each source address to forged addresses.
