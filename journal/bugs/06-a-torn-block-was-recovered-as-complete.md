# 6. A block whose data never reached the disk was recovered as complete

## How it showed

In two ways. A block's sync failed, and so did cutting its file back; a later write succeeded; the power was cut. Or a second version was torn,
and the disk was too full at the next start to copy the first one out. After a restart the block was complete, and could not be read.

## Cause

Recovery checks only the highest commit, on the rule that a commit ends before the next begins. Both cases began the next commit while a manifest
of an earlier one still pointed to data that was not there.

## Fix

The rule is now kept. A failed write or sync marks its slot, and no later block or state is written until the file has been durably cut back, or
replaced. Opening syncs every file that it scans, since a killed process may have left such a cut unsynced. A torn version is removed by cutting
the file back to the manifest before it, which needs no free space.

## Tests

`a_block_whose_sync_failed_is_not_recovered_without_its_data_after_a_later_commit`,
`a_torn_version_that_a_full_disk_could_not_remove_is_never_recovered_as_complete`, and
`no_later_commit_lets_a_power_cut_bring_back_a_block_whose_write_failed`. The first zeroes the start of the slot's file, and now allows for that file being empty.

## Cost

A sync after each failed write, and at a start one for each slot above the root. While a slot's file can be neither cut back nor replaced, roots and
signed slots cannot be saved either.

## Failed tries

None.

## Review

An independent review found a third way. If the manifest with the highest commit could not be read at a start, later commits got lower numbers. Once it could be
read again, recovery did not check them, and a torn block counted as complete. Such a start now skips 2³² numbers
(`a_torn_block_is_dropped_although_an_earlier_manifest_could_not_be_read_for_a_while`). It checked the changed test, which zeroes the same bytes wherever they exist.

A second review read the skipping of numbers, and found nothing.
