# 156. Any edit of the validator file voided what a start had put in doubt

## How it showed

A node started on a backup whose epochs were older than its blocks, and rightly hid those. It was stopped, and one `link_mbit` in the validator file was edited. The next start said `voided` of five rightly signed
blocks, four of them final, and deleted a true proof. Found by an independent tester of the fix of [bug 112](112-a-torn-backup-voids-final-blocks.md), on real processes.

## Cause

A start took any change of the first epoch's digest to explain all that was ruled out in that epoch's slots. That digest also covers the links, which decide no leader. And nothing recorded that the former file
had ruled out the same blocks.

## Fix

The digest now covers only what decides which blocks the file allows: the kind of schedule, the largest block, and the list of leaders or else what they are drawn from. It leaves out `last_slot`, since a file has let in
nothing after that. The state also notes the first slot in which a start has put something in doubt. The folder may lack an epoch from there on, so no later correction voids anything there.
The fix of [bug 145](145-a-mistyped-validator-file-deleted-proofs.md) had already ended the deleting.

A real change of leaders between a torn backup and the first start on it was left, as [bug 149](149-a-correction-on-a-torn-backup-voids-right-blocks.md).

## Tests

In `missing_epochs.rs`: `no_later_correction_voids_what_a_start_has_put_in_doubt`, `an_edit_that_changes_no_leader_voids_nothing_of_an_older_torn_copy` and
`a_corrected_validator_file_voids_no_block_of_an_epoch_that_a_torn_copy_lacks`. Each fails without the fix. In the case above nothing is voided now, and the proof is back with the epochs.

## Cost

The state has 8 more bytes after a start that put something in doubt, as part of disk format 5. If the file is truly corrected just after such a start, a wrong leader's block
from that slot on is hidden without `voided`, and is reported `pruned`.

## Failed tries

None was built. A start that never voids needs no digest, and would end bug 149 too. But I8 has always promised to tell the client when a restart shows that another key leads a slot,
and the tests `a_corrected_validator_file_voids_…` rightly demand that.

## Review

An independent tester found that the fix of bug 149 had weakened the three tests: with grounds in their copies, they passed without `doubted_from` or the digest. Both rules still protect a folder of an earlier build,
whose blocks count as the file's. The tests now also run without grounds: two fail without `doubted_from`, and the third without the digest.
