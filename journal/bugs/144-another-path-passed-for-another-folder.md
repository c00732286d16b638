# 144. Another path to a folder passed for another folder

## How it showed

An independent tester of the operator's tools found it on real processes, at `b8901cb`.
A node with a relative `data_dir` was started through a symbolic link to its directory, while its disk was not mounted. It made a new folder on the mount point, and confirmed a root there, which the mount then hid.

## Cause

The mount file of [bug 2](02-blocks-were-confirmed-under-a-mount-point.md) was replaced unchecked if it had another path, since the operator may name another folder. Paths were compared as they were spelled.

## Fix

The file also has the path without symbolic links. If either path is the same, so must the place be.

## Tests

`a_folder_that_is_reached_by_another_path_must_still_be_in_its_place` fails without the fix.

## Cost

The mount file has a fourth line.

## Failed tries

None.

## Review

An independent tester found [bug 155](155-a-moved-directory-started-without-its-disk.md).
