# 279. An old copy of an archive passed if it lacked only filled-in blocks

## How it showed

An independent tester of the operator's tools found it on real processes, at `591456a`. A joiner's archive was copied, `kestrel fill` moved 200 earlier blocks to it, and the node was pointed at the copy.
`kestrel doctor` said ok, 199 of 280 blocks gave `DATA_LOSS`, and later blocks moved into the copy (P70). It took a chain that was idle meanwhile.

## Cause

The record named the two blocks that had last moved in their turn. An earlier block did not change them.

## Fix

The record also names the two blocks of any kind that moved last. The archive must have one of each pair. The pairs are the same again after two moves in turn.

## Tests

`an_old_copy_that_lacks_only_blocks_that_were_filled_in_is_refused` fails without the fix. `blocks_that_move_again_let_no_old_copy_pass_and_one_of_them_may_be_lost_again` guards the other side.
The tester's trial was run again. The copy is refused, the 199 reads give `UNAVAILABLE`, and nothing is written to it. With the right archive all 280 blocks are read.

## Cost

The record is saved for each batch of leftovers, with two syncs, and may be 64 bytes longer. While the pairs differ, a check takes one more call to the archive.
An archive that loses both blocks of the new pair is refused until an operator adopts it, as for the old pair.

The check is still a sample, as the documents say. A copy passes if it has a block of each pair, as when a block that it has was mended after the fill. Only `kestrel inspect --verify --archive` looks at all.

## Failed tries

None was built. One pair for all moves is simpler, but a single mended block would then let every copy pass that has that block, however many later ones it lacks.
Counting only this node's uploads does not help, since a mended block is uploaded.

## Review

An independent tester attacked the fix on real processes at `1ef9e49`. About 590 restarts, 330 restores and 615 single lost objects gave no refusal.
The loss of both blocks of the new pair did: that is [bug 314](314-the-right-archive-is-refused-after-two-losses.md), which is open. The fix stays, since the old bug was worse.
