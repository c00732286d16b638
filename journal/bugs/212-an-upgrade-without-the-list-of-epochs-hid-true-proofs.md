# 212. An upgrade without the list of epochs hid true proofs

## How it showed

A folder of an earlier build had forgotten some epochs, and had lost `epoch-list`. The first start of a later build took the proofs of those epochs for the validator file's, and so would put in doubt those against other leaders.
Only a rooted block, a sure note or the peers bring such a proof back. Suspected by an independent tester of the fix of [bug 153](153-a-proof-in-doubt-counted-once-its-epoch-was-forgotten.md), and shown by a test of the store.

## Cause

An earlier build marked no proof's ground. A start makes up for that from the epochs, and without the list the validator file's seemed to reach up to the first one that is kept.

## Fix

If a folder has no list, and has so many epochs that it may have forgotten one, none of its proofs is taken for the file's. The list is made again only after the marks, so a start that
is cut short, or that meets a full disk, leaves the next one the same sign.

## Tests

`an_upgrade_without_the_list_of_epochs_takes_no_proof_of_a_forgotten_epoch_for_the_files` fails without the fix. So do `…_marks_its_proofs_although_its_first_start_cannot`, which cuts the power at
each step, and `the_marks_that_an_upgrade_could_not_make_come_before_its_next_epoch`.

## Cost

If such a folder had forgotten nothing, a later correction of the file hides its false proofs without `proof_voided`. That now holds for a folder of the present format too, if it has lost its list and has over 64 epochs.

## Failed tries

The first fix applied only to a folder of an earlier format, and made the list before the marks. A start that crashed after it had renumbered the folder hid the proofs as before.
Making the marks before renumbering was weighed. A full disk can refuse them, and the node must still start.

## Review

An independent tester read the first fix and its tests, and found no fault, but did not run it.

Later an independent tester reran the case on real processes at `80af9fd9`, and attacked the fix. By reading, the tester found the changed tests as strict as before.
That review of the fixes of bugs 187, 189, 212, 229, 240 and 243 found bugs [258](258-lower-witnesses-took-many-syncs-and-the-last-inodes.md) and [259](259-a-stop-on-a-full-disk-lost-an-idle-version.md).
