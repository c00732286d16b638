# 174. An unused record of moves kept a node from starting

## How it showed

The independent check of the promises found it on real processes, at `84e0ec9`.
A node without an archive was given a peer's `identity`. It refused to start over `archive/before`, where it used to start and fetch the chain again.

## Cause

The fix of bug 142 gave every folder that record, and a record without a sound copy stops a start.

## Fix

An empty file beside it says that the record is unused, and is removed before the first move is recorded. While it is there, a ruined record counts as empty.

## Tests

`a_folder_that_never_had_an_archive_opens_whatever_befalls_the_room_for_its_record` fails without the fix.

## Cost

One more inode in a new folder.

## Failed tries

None.
