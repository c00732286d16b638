# 253. A key that had signed inside a node of `cfd07c8` passed at the signer

## How it showed

An independent tester of the fixes of the clients and tools found it on real processes, at `80af9fd`.
At `cfd07c8` a key signed slot 5 in `kestrel sign`, and slot 9 inside its node. The new signer went by the record of 5, and signed slot 9 again for a node with an emptied folder and a false floor, in 3 of 3 runs.

## Cause

Those nodes left no note ([bug 134](134-a-signer-took-a-used-key-for-new.md)), and a signer believed a record that had no `KEY_FILE.slots` beside it.

## Fix

No file tells that from a plain upgrade. So the signer refuses every key without that directory, until the operator has checked the record and made it. A key on a read-only path already needed that.

## Tests

`a_record_from_a_release_whose_nodes_left_no_note_counts_only_once_it_has_been_checked` fails without the fix.

## Cost

A manual step in the upgrade of each signer from `cfd07c8`, and when a key has been moved without that directory. The error names it.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `0a00b62`, and found the changed tests as strict as before. It attacked the fix, and found bug 263.

## A test's set-up

The audit writes its signers' keys by hand, and three of its tests failed at this refusal. Their set-up now also makes the directory, as the guide says. No check changed.

An independent review found the audit as strict as before: it still fails with a signer that forgets its records.
