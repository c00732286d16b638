# 212. An upgrade without the list of epochs hid true proofs (open if that start is cut short)

## How it showed

A folder of an earlier build had forgotten some epochs, and had lost `epoch-list`. The first start of a later build took the proofs of those epochs for the validator file's, and so would put in doubt those against other leaders.
Only a rooted block, a sure note or the peers bring such a proof back. Suspected by an independent tester of the fix of [bug 153](153-a-proof-in-doubt-counted-once-its-epoch-was-forgotten.md), and shown by a test of the store.

## Cause

An earlier build marked no proof's ground. A start makes up for that from the epochs, and without the list the validator file's seemed to reach up to the first one that is kept.

## Fix

If a folder that is being taken over has no list, and has so many epochs that it may have forgotten one, none of its proofs is taken for the file's.

## Tests

`an_upgrade_without_the_list_of_epochs_takes_no_proof_of_a_forgotten_epoch_for_the_files` fails without the fix.

## Cost

If such a folder had forgotten nothing, a later correction of the file hides its false proofs without `proof_voided`. The marks are made by the start that renumbers the folder. If that one crashes first, or
cannot make them, the proofs are hidden as before. Their files are kept.
`…_marks_its_proofs_although_its_first_start_cannot` shows that, and is expected to fail. Left to try: make the marks before the folder is renumbered.

## Failed tries

None.

## Review

An independent tester read the fix and its tests, and found no fault, but did not run it.
