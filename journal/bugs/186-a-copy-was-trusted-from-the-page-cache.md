# 186. A moved archive or data folder was trusted from the page cache

## How it showed

An independent tester of the operator's tools found it on real processes, on ext4 and XFS, at `d1fd3b9`.
An archive was moved as the guide says, `inspect --verify --archive` found no flaw, and the power was cut 5 s later. 195 of 331 rooted blocks were empty files.
The archiver had also removed local blocks whose copies it had found only in the cache. A data folder that had been moved lost 277 of 358 blocks in the same way.

## Cause

Reading an object synced its name, and not its bytes. Opening a folder synced only what the node itself could have left unsynced.

## Fix

Reading an object of a folder archive syncs it. A node syncs the whole file system of its data folder before it opens that. The guide says to run `sync` before an original is deleted.
The tester's three trials on ext4 now lose nothing.

## Tests

`an_object_that_was_copied_into_a_folder_is_durable_once_it_has_been_read` and `a_folder_that_has_just_been_copied_is_durable_once_its_node_has_started` fail without the fix.
They can tell only on Linux, and not on a `tmpfs`.

## Cost

A start waits until whatever other programs have written to that file system is on the disk. A read of a folder archive has one more sync, which has nothing to write unless the object is new.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `49b922f`, and found bug 206.
