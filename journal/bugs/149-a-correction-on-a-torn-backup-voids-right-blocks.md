# 149. A corrected validator file on a torn backup says `voided` of rightly signed blocks

This bug is open.

## How it shows

A backup has the blocks of a later epoch, and no epoch but the validator file's. That file's leaders or largest block are corrected after the backup was made, and before any start on it. The start says `voided` of those blocks, and `proof_voided` of true
proofs in their slots. Nothing is deleted, and each is told again once its epoch is added. Found by the developer who fixed [bug 112](112-a-torn-backup-voids-final-blocks.md), of which it is left.

## Cause

The start takes the corrected file to govern every slot up to the next epoch on its disk.

## Why it is open

Take a sound folder with a block by the wrong file's leader, and a torn copy with a block by the same key, which leads that slot in an epoch that the copy lacks. The two can be the same
byte for byte. The first block must be voided, since the client was told that it is complete, and the second must not. So no rule for a start is right for both.

- Any record of the epochs outside a block's own file may be older than the block, like the epochs themselves.
- Keeping the former file, and voiding only what that allowed, makes the wrong answer rarer but leaves the case above.
- Never saying `voided` at a start trades it for a worse one: a client would go on believing in a wrong leader's block after every true correction.
- Noting in each manifest and proof which epoch let it in would tell them apart. That changes the format of every block, and has not been tried.

## Test

`a_torn_copy_that_is_older_than_a_correction_has_no_rightly_signed_block_voided` in `missing_epochs.rs` is expected to fail. The first test of this bug started on the copy before it
corrected the file. That case is fixed, as [bug 156](156-an-edit-of-the-validator-file-voided-what-was-in-doubt.md), and its test passes unchanged.
