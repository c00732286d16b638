# 208. A proof was stored before the epoch that let it in, so a crash hid it and it was told twice

## How it showed

Found by the explorer: seed 730001779 at `d1fd3b9` and at `19dbae3`, "tells a proof twice". A node was given an epoch late, and the shreds that had waited for it made a proof.
The power was cut when the proof was on disk and the epoch was not. The next start put the proof in doubt, and told it as new once the epoch was given again.

In that run the cut came before the first event. The test shows the worse case: the client is told of the proof, a restart hides it until the epoch is given again, and it is told a second time.

## Cause

An epoch is in force at once, and reaches the disk later. Blocks wait for it there (I8), but proofs did not. A start cannot tell the folder that this leaves from a torn backup.

## Fix

A proof waits in memory while an epoch that begins at or before its slot is still to be saved. It is pushed to peers at once, as before, and the wait uses none of the ration for old proofs.

## Tests

`a_proof_that_an_unsaved_epoch_has_let_in_outlasts_every_crash_once_it_is_told` crashes the node after each write. Without the fix the proof is told twice. The seed passes with the fix, but takes another course from the late epoch on.

A test of bug 149 had a proof reach the disk before its epoch, which can no longer happen. It now makes that folder from an earlier copy and the node's own write of the proof, and demands the same of the start:
`a_correction_voids_no_proof_that_is_on_the_disk_without_its_epoch`.

## Cost

Such a proof is told a few syncs later, and so are the old proofs that queue behind it. At most 256 wait; a further one is refused, and is offered or made again.

## Failed tries

None. Writing the epoch first in `add_epoch` would not do, since an epoch may wait for its voiding or for other epochs, and its write may fail.

## Review

An independent tester attacked the fix on real processes at `f97f98a`, on slow and full disks, and found no fault. The tester could not show the bug itself on the earlier build. The rebuilt test of bug 149 is as strict.
