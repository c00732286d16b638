# 149. A corrected validator file on a torn backup said `voided` of rightly signed blocks

## How it showed

A backup had the blocks of a later epoch, and no epoch but the validator file's. That file's leaders or largest block were corrected after the backup was made, and before any start on it. The start said `voided` of those blocks, and `proof_voided` of true
proofs in their slots. Nothing was deleted. Found by the developer who fixed [bug 112](112-a-torn-backup-voids-final-blocks.md), of which it was left.

The fix found three more ways to the same answer: a block or proof that a root had let in, in a copy whose state is older; a block that a missing epoch had allowed to be longer; and a proof that reached the disk just before a crash, ahead of its epoch.

## Cause

The start took the corrected file to govern every slot up to the next epoch on its disk. A sound folder with a wrong leader's block, and a torn copy with a right one, could be the same byte for byte.

## Fix

Each block and proof is stored with its *ground*: what let it in. A manifest names the block's epoch, or says that a root vouched for it. A proof that the validator file did not let in has an empty file beside it, which is
durable before the proof is written. A correction explains nothing whose ground is a root, or a later epoch than the folder has for its slot. That is put in doubt, like anything else that a torn copy's epochs rule out.

What the former file itself let in is still voided, even if an epoch that the copy lacks would allow it. The copy is then like a whole backup from before that epoch was given, for which I8 demands the voiding.

## Tests

In `missing_epochs.rs`, `a_torn_copy_that_is_older_than_a_correction_has_no_rightly_signed_block_voided` has lost its mark. It fails without the fix, as do
`a_correction_on_a_torn_copy_voids_what_the_file_let_in_and_nothing_that_an_epoch_or_a_root_did`, `a_correction_voids_no_proof_that_is_on_the_disk_without_its_epoch` and
`a_correction_voids_no_block_for_its_length_if_a_torn_copy_lacks_the_epoch_that_allows_that`. The store has `what_let_a_block_or_a_proof_in_is_kept_with_it` in its contract, and two tests in `torn_copies.rs`.

## Cost

Outside the validator file's epoch, a manifest has 44 more bytes, and a proof takes one more inode and one more sync. Both are part of disk format 5. A block that an earlier build has stored is taken to be the file's.

A proof's mark is a file of its own, so a copy that has the proof must have the mark. Only a listing of `proofs` that is under way while both are made could miss it.

## Failed tries

None was built. Any record of the epochs in another part of the folder may be older than the block, like the epochs themselves. Never saying `voided` at a start would leave a client believing in a wrong leader's block after every true correction.
With the ground inside a proof's file, a start would have to read every proof.

## Review

An independent tester reran the original case on real processes. It failed before the fix, and held at `7360ec3`. Folders of `cfd07c8` and `d1fd3b9` opened. The tester found bug [211](211-an-earlier-build-misread-a-newer-folder.md).
The three tests of bug [156](156-an-edit-of-the-validator-file-voided-what-was-in-doubt.md) had become weaker, since their torn copies now had grounds. That is mended. The other changed tests are as strict as before.
