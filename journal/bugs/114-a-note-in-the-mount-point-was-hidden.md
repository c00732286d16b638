# 114. A `mount_file` in the mount point let a node sign a slot twice

## How it showed

Four real nodes had slots that follow consensus. One had `data_dir = "disk/data"` and `mount_file = "disk/mount"`, and `disk` was a mount that `/etc/fstab` did not list.
It led slot 1, and was restarted before the mount. It made a new folder, was given a true signing floor, and signed slot 2. After the mount and another restart it signed
another block for slot 2, and all four nodes had the proof. Found by a review of the fix of [bug 92](92-a-start-with-nothing-to-compare-its-mount-with.md).

## Cause

The mount point is there with or without the disk. So the early start found no note, took itself for the first, and wrote one that the mount then hid along with the folder.
The next start found the disk's old note and old leader record. Only the documents forbade that layout.

## Fix

Before the mount that directory looks like any other, but after it the node can see that it is a mount point. So a node refuses to start if its note is directly in a mount point at or
above its data folder. It therefore never uses the disk in that layout, and never has two records of what it has signed. The error tells the operator to look under the mount.

A config that is on the same disk is allowed, as in a container with one volume, since no start can come before that mount. So is a directory that a sandbox has mounted on itself.

A note deeper in the disk is refused before the mount, since its directory is absent. That does not hold if somebody makes the same directory under the mount point too, and `/etc/fstab` does not
list the mount. The node cannot tell that layout from a safe one, in which the note and the folder are both under a `/var` or `/home` that is always there.
That is [bug 151](151-a-mount-file-deeper-in-the-data-disk.md).

## Tests

`the_file_may_not_be_directly_in_the_mount_point_unless_the_config_is_on_that_disk` in `mount_file.rs`. With real nodes and mounts, in `tests/audit/test_mounts.py`:
`test_a_mount_file_in_the_mount_point_lets_no_slot_be_signed_twice`, which fails without the fix, and `test_a_mount_file_may_be_in_the_mount_point_if_the_config_is_there_too`.
The case above now ends at its first start.

## Cost

A node that has run in that layout does not start until its `mount_file` is moved. That includes a program which puts both directly in a `/tmp` that is a mount. `Config` has a new field.

## Failed tries

None was built. Refusing every note on the data disk would refuse any machine that keeps both under one `/var`. Refusing an empty directory before the mount would be defeated by one stray file.
