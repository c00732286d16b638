# A new key could be lost in a power cut

## How it showed

It was found by reading. No key was seen to be lost.

## Cause

`write_key_file` synced the file, but not the directory that holds its name. `kestrel init` did not sync the directories that it made either.

## Fix

`write_key_file` syncs the key's directory, and every directory above it that allows that.

## Tests

`test_a_new_key_and_the_directories_that_lead_to_it_are_synced` in the audit. It watches the syncs, and cuts no power.

## Cost

A few syncs for each new key.

## Failed tries

None.

## Review

An independent review read the test, and found nothing. It cut no power.
