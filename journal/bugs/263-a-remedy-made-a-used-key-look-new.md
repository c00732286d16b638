# 263. The remedy for bug 253 made a used key look new

## How it showed

An independent tester of the fixes of bugs 246 and 250 to 254 found it on real processes, at `0a00b62`.
The operator made the directory, as the error said, and then handed over to a signer with a `--record` of its own. That one signed an old slot again, for a node with an emptied folder and a false floor, in 3 of 3 runs.

## Cause

An empty `KEY_FILE.slots/PUBLIC_KEY` says that the key has never signed, until a signer has started on the true record.

## Fix

The error, the guide and the changelog now have the operator stop the old signer, and write the slot into that directory too.

## Tests

`the_remedy_for_a_key_without_its_directory_holds_for_a_signer_with_another_record_too` does what the error says, and fails without the fix.

## Cost

None. An operator who only makes the directory still says that the key is new.

## Failed tries

Refusing a new record while `KEY_FILE.signed` exists was weighed. It would refuse the signer of a second cluster, and miss an earlier `--record`.

## Review

An independent tester reran the case on real processes at `2a76513`, and attacked the fix. It found no fault. Only the guide says that each cluster of the key needs its copy.
