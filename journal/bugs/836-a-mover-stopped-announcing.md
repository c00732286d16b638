# 836. A mover stopped announcing

## How it showed

The tester of keys and moves pointed a validator's host name at its new machine, and opened the firewall 4 s after the start. The validator was sent 0 of 42 blocks. Correcting its own validator file before its peers' did the same.

## Cause

Notices ended once the mover's own list had its address. But each node has its own copy of the file's addresses.

## Fix

Only a later epoch ends them, since that is the same at every node.

## Tests

`a_mover_goes_on_announcing_an_address_that_only_its_own_validator_file_lists` fails without the fix. The script is `keys/mover_stops_announcing.py`.

## Cost

A validator of the file's set sends notices for as long as it has `public_address`, even if that is needless.
