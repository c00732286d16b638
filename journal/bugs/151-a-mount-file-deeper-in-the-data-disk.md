# 151. A `mount_file` deeper in the data disk lets a node sign a slot twice

This bug is fixed for `kestrel node` on a disk of its own, and is otherwise open.

## How it shows

It is bug 114 with `mount_file = "disk/notes/mount"`, where `notes` exists both on the disk and under its mount point, as it does after a script has run `mkdir -p` too early. `/etc/fstab` does not list the mount.
A start before the mount makes a new folder and signs. The next start finds the disk's old note and old leader record. Found by the developer who fixed bug 114, by reading.

## Cause

The mount hides the early start's note along with its folder, and only a note directly in the mount point was refused.

## Fix

A node looks at every mount point above both its note and its folder. It refuses to start unless its config is on that mount too, or `/etc/fstab` lists it, since no start can then come before it.

## What is left

The rule spares `/var` and `/var/lib`, and a program that names no config. It would otherwise refuse the systemd unit on every system that mounts those without `/etc/fstab`, and any test or example that
keeps both in a temporary directory where `/tmp` is a mount. No finer rule can tell: the early start sees just what a true first start sees, and the next just what any restart in a safe layout sees.
Only a privileged process can look under a mount.

## Tests

`test_a_mount_file_deeper_in_the_disk_lets_no_slot_be_signed_twice` in `tests/audit/test_mounts.py`, with real nodes and mounts, fails without the fix.
`a_program_that_names_no_config_may_not_keep_the_file_deeper_in_the_data_disk` in `mount_file.rs` is expected to fail.

## Cost

A safe layout is refused too if it looks the same, such as a container with both on one volume and its config elsewhere. Its `mount_file` must move. `StartError` has a new variant.

## Failed tries

None was built.

## Review

An independent tester reran the case on real processes at `479d88d`, attacked the fix, and found no new fault.
