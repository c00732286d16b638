# 124. An older build misread a folder, and deleted rooted blocks

## How it showed

An independent tester of the operator's tools found it on real processes, at `b8901cb`.
A syncing node was stopped, and started with the build of `cfd07c8`. That took both state files for lost, went back to an earlier root, and deleted up to 16 rooted blocks.
In another run it took a new bit of the manifests for part of the commit number. After upgrading again, the node no longer noticed torn blocks.

## Cause

Several fixes changed what is written, and none raised the format's number, so the older build did not refuse the folder.

## Fix

The format is 5. A folder of format 4 still opens, and its `identity` is renumbered before anything else is written. That is done in place, so that it works on a full disk, and the copy that was read is written last.

## Tests

`a_folder_of_format_4_is_renumbered_although_its_disk_is_full_and_the_power_fails`, which also starts with either copy lost.

## Cost

There is no going back to `cfd07c8` on the same folder. A node does not start on a folder of format 4 that it cannot write to.

## Failed tries

None.

## Review

An independent tester upgraded folders of `cfd07c8` on a full disk and with either copy lost, at `7680d06`, and found no fault.
