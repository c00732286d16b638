# 149. A corrected validator file on a torn backup says `voided` of rightly signed blocks

This bug is open.

## How it shows

A backup has the blocks of a later epoch, and no epoch but the validator file's. The operator also corrects that file. The start says `voided` of those blocks, and `proof_voided` of true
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

`a_corrected_validator_file_voids_no_block_of_an_epoch_that_a_torn_copy_lacks` in `missing_epochs.rs` is expected to fail.
