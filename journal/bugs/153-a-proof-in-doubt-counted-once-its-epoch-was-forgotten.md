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

## What the first fix left

A start could only mark what it could judge. The first of these cases had a test, and the others were known by reading. All three have since been shown by tests, and fixed.

| case | fix | test in `missing_epochs.rs` |
| --- | --- | --- |
| The copy's `proofs` is older than the voiding, and the rest has forgotten the epoch. | `epoch-list`, which says what is forgotten, also names each proof that was voided or put in doubt. A start hides those. | `a_false_proof_does_not_count_although_its_copy_is_older_than_the_forgetting_of_its_epoch` |
| The slot is in the validator file's epoch, and a root that ends the keeping of that reaches the disk before a crash, ahead of the mark. | A start judges by that epoch too, but only the proofs whose [ground](149-a-correction-on-a-torn-backup-voids-right-blocks.md) it is. So a store that has lost its note of what was forgotten hides no later epoch's proof. | `no_crash_forgets_the_validator_files_epoch_before_the_doubt_of_its_false_proof_is_on_disk` |
| The epoch is forgotten while the store cannot look the slot up in the chain (bug 95). | The proof is put in doubt first. Its rooted block brings a true one back. | `a_proof_whose_epoch_is_forgotten_while_the_chain_cannot_be_read_counts_only_if_it_is_true` |

Each fails without its fix. The first test used to put the proof back by writing it, which to a store means that the node has adopted it again. It now has a late epoch void the proof, and restores the older `proofs`.
The real store has `an_old_copy_of_a_proof_that_has_been_voided_or_doubted_is_in_doubt_after_its_epoch_is_forgotten`.

`epoch-list` grows by about 80 bytes for each such proof, for ever, and is written again when proofs are voided or such a proof comes back. A true proof that was hidden while the chain could not be read is told a second time.
If `epoch-list` is itself older than the late epoch, and that epoch's file is gone too, only `dropped` can show the proof to be false (bug [210](210-a-false-proof-counted-with-an-old-list-of-epochs.md)).

## Failed tries

The first version let a root reach the disk before the marks, and a start after a crash then forgot the epoch unasked. The second test showed it, and a start now judges by the epochs that it is about to forget.

Two others were not built. Voiding the proof with its epoch would delete a true one whose own epoch the copy lacks. Marking it `leader_unknown` would tell and spread a proof that the node had reason to think false.
Nor was marking every true proof before its epoch is forgotten, and hiding the unmarked: an old copy of `proofs` would then lose true ones.

## Review

An independent tester made 113 starts on torn copies at `84e0ec9`, with kills and edited validator files, and found no fault.

An independent tester reran the original case on real processes. It failed before the fix, and held at `7360ec3`. Folders of `cfd07c8` and `d1fd3b9` opened. The tester found bug [210](210-a-false-proof-counted-with-an-old-list-of-epochs.md), and suspected [212](212-an-upgrade-without-the-list-of-epochs-hid-true-proofs.md).
The rewritten test is justified, but covers only a voided proof; `torn_copies.rs` covers one in doubt too. `ModelStore` is kinder here than the real store, since its barring cannot be torn.
The other changed tests are as strict as before.
