# 112. A start on a torn backup said `voided` of final blocks

## How it showed

In a fault trial whose validators change, a node was copied while it ran, one entry after another, and later started on that copy. Its replay said `voided` of two
rightly signed blocks that were final. No client had erred. Both completed again 20 ms later, when the node was given the epochs, so no bytes were lost.
The build of `cfd07c8` says the same. Found by an independent check of the promises, on real processes.

## Cause

`epochs` and `epoch-list` had been copied before two epochs were added, and `blocks` after their leaders' blocks had come. A start judged the forks by the epochs on its disk,
and took the last open one to run on. That is the guess which the fix of [bug 7](07-past-epochs-deleted-right-blocks.md) took out of `AddEpoch`.

Going through the other orders in which a copy can be torn found three more wrong answers:

| older | than | what a start did |
| --- | --- | --- |
| the epochs | `proofs` | It deleted a true proof against a later epoch's leader, and said `proof_voided`. |
| the state | `blocks` | It voided the blocks that a named root had let in, since it lacked the record that it vouches for them. |
| `dropped` | the state | Its replay said `voided` of a block that had been restored and rooted. |

## Fix

A start no longer guesses. The state notes the digest of the validator file's epoch. If that has changed, the start voids what the file rules out, as before, and only then
saves the new digest. Whatever else the epochs rule out is *in doubt*: it stays on disk, counts as not held, and nothing is said or written of it. To the client it is as if the copy
had missed it. That is right for a true block, and also for a former leader's whose mark the copy lacks, and the start cannot tell the two apart.

A block in doubt is restored like one that is set aside, or is pruned. A proof in doubt is compared like a witness, so it is adopted and told again as soon as an epoch or a rooted block
allows it, with no help from a peer. A rooted block that another key signed voids it. A replay leaves out the voiding of a block that is rooted.

## Tests

In `missing_epochs.rs`: `a_start_on_a_copy_whose_epochs_are_older_than_its_blocks_voids_no_rightly_signed_block`, the two `the_blocks_and_proofs_of_a_torn_copy_are_back_…`,
`a_start_on_a_copy_whose_state_is_older_than_its_blocks_voids_no_block_that_a_root_let_in` and `a_corrected_validator_file_voids_nothing_in_the_slots_of_a_later_epoch`.
In the store: `a_backup_whose_log_of_drops_is_older_than_its_root_names_no_rooted_block_as_voided`. On real processes, the case that first showed it is
`test_a_start_on_a_copy_whose_epochs_are_older_than_its_blocks_voids_nothing` in the audit. Each fails without the fix.

The three other tests `a_corrected_validator_file_voids_…`, the two `…_when_its_mark_is_lost` and `a_false_proof_in_a_copy_whose_epochs_are_newer_never_counts` guard the other side.

## Cost

The state has 8 more bytes, and a first start saves it once more. That is part of disk format 5, which earlier builds refuse.

If damage or a torn copy has lost the record of a voiding, the start no longer says `voided` again. The block does not count, and is reported `pruned`. The same holds if the
validator file is corrected at the very start that first notes its digest. A false proof of a skipped slot that is in doubt keeps its file, which only `kestrel inspect` lists.

A correction is taken as the operator's word that the file governs its slots up to the next epoch on the disk. With a backup that lacks
the first later epoch that was still a wrong answer, [bug 149](149-a-correction-on-a-torn-backup-voids-right-blocks.md). With a mistyped file it deleted proofs, which was [bug 145](145-a-mistyped-validator-file-deleted-proofs.md).
This fix also caused bugs [153](153-a-proof-in-doubt-counted-once-its-epoch-was-forgotten.md) and [156](156-an-edit-of-the-validator-file-voided-what-was-in-doubt.md).

## Failed tries

None was built. Counting such a block, in place of hiding it, would bring a former leader's back whenever its mark is lost. Voiding at least in an epoch's first slot, or in one with a last slot,
is wrong for a block that a named root let in. Noting each block's epoch in its manifest would tell the cases apart, but changes the format of every block and proof to save one event.
