# 153. A false proof that was in doubt counted as true once its epoch was forgotten

## How it showed

A node started on a torn backup that had a false proof, and also the late epoch that had voided it. The start hid the proof. Its slot was skipped, and the root moved on by over 64 epochs. After a plain restart
the node listed and replayed the proof with `leader_unknown` false, and a peer adopted it. Found by an independent tester of the fix of [bug 112](112-a-torn-backup-voids-final-blocks.md), which caused it, on real processes.

## Cause

The doubt was only in memory, and each start worked it out again from the epochs. Without the slot's epoch, nothing spoke against the file. A proof that is
[set aside](145-a-mistyped-validator-file-deleted-proofs.md) had the same fault, since 4,096 later drops push its mark out of `dropped`.

## Fix

The store marks such a proof with an empty file beside it, and every start hides a marked proof. Writing the proof again or voiding it removes the mark. The store forgets no epoch until the marks are on disk,
nor while a start's question about a rooted block is open. A note that rests on a guess does not clear the proof, since it may be older than the epoch that ruled the proof out.

## Tests

`a_proof_stays_in_doubt_through_a_restart_after_its_epoch_is_forgotten` and `no_crash_forgets_the_epoch_of_a_false_proof_before_the_doubt_is_on_disk` in `missing_epochs.rs` fail without the fix.
The store's contract has `a_proof_is_in_doubt_until_it_is_written_again_or_voided`. In the case above, neither the node nor its peer has a proof now.

## Cost

One empty file for each such proof, as part of disk format 5. While the disk cannot make it, no epoch is saved or forgotten.

A true proof of a skipped slot stays hidden if the node is not given its epoch before it forgets that far, unless a sure note or the peers back it. Its file is kept.

A start can only mark what it can judge. It cannot if the copy's `proofs` is older than the forgetting of the slot's epoch, or for as long as the store cannot look the slot up in the chain (bug 95).
Nor can it if the slot is in the validator file's epoch, and a root that ends the keeping of that epoch reaches the disk just before a crash and the mark does not. That looks like a store which has lost its note of what was forgotten.
So the bug is open for those cases. `a_false_proof_does_not_count_although_its_copy_is_older_than_the_forgetting_of_its_epoch` shows the first, and is expected to fail.

## Failed tries

The first version let a root reach the disk before the marks, and a start after a crash then forgot the epoch unasked. The second test showed it, and a start now judges by the epochs that it is about to forget.

Two others were not built. Voiding the proof with its epoch would delete a true one whose own epoch the copy lacks. Marking it `leader_unknown` would tell and spread a proof that the node had reason to think false.

## Review

An independent tester made 113 starts on torn copies at `84e0ec9`, with kills and edited validator files, and found no fault.
