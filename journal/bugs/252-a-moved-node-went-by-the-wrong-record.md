# 252. A node that had moved went by the wrong record of its `mount_file`

## How it showed

An independent tester of the fixes of the clients and tools found it on real processes, at `80af9fd`.
The fix of [bug 239](239-two-nodes-shared-a-mount-file.md) made it. A node had once been started on another `data_dir`. Its directory was later moved, and it started without its disk and signed, in 3 of 3 runs.

## Cause

After a move no record has the folder's path, and the start compared the mounts only with the first record.

## Fix

It compares them with all.

## Tests

`a_directory_that_moves_must_bring_its_folders_mount_although_it_once_used_another_folder` fails without the fix.

## Cost

None beyond that of bug 239.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `0a00b62`, and found the changed tests as strict as before. It attacked the fix, and found no fault in it. A folder that returns to a former path on a new disk still starts without that disk, and so does a node of an earlier build that shares the file.
