# 154. A signer went by its stale record after its key had been in a node

## How it showed

An independent tester of the fix of bug 134 found it on real processes, at `7680d06`.
A key went from a signer to a node that could not write beside it. The operator removed `KEY_FILE.slots`, as the error asked. Back at the signer, the key signed a slot twice.

## Cause

The node noted nothing without that directory, and the signer took its own record alone for true.

## Fix

The error now gives the command that writes the note, so nothing is removed. The node also makes the note if the key has only `KEY_FILE.signed`. It does so once it has started, so a start that fails leaves a running signer alone.

## Tests

`a_signer_does_not_go_by_its_own_record_after_the_key_has_been_in_a_node` fails without the fix.

## Cost

None.

## Failed tries

None.
