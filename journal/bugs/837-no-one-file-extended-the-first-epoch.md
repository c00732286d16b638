# 837. No one file extended the first epoch

## How it showed

The tester of keys and moves changed a listed name's address, and restarted two nodes of three. Whichever address the extension had, some node refused it.

## Cause

An extension had to have the addresses that the node had read from its file, or looked up, at its start.

## Fix

Addresses do not count for the file's epoch. A start already ignored those that the store has for it.

## Tests

`the_first_epoch_is_extended_whatever_addresses_a_nodes_validator_file_has` fails without the fix. The script is `keys/first_epoch_with_a_host_name.py`.

## Cost

An operator who means to move a validator by that extension gets no refusal, and nothing moves.
