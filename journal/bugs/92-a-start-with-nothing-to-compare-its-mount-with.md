# 92. A start with nothing to compare its mount with

## How it showed

A library node without `Config::mount_file` started while its disk was away, and made a new folder under the mount point. Any node does so at its very first start.
What it confirms there, blocks and signed slots, is hidden when the mount comes.

## Cause

The fix of [bug 2](02-blocks-were-confirmed-under-a-mount-point.md) compares the folder's place with a note from an earlier start. These starts have no note.

## Fix

No data folder is made without a note: a library node that has no `mount_file` starts only on a folder that exists. So no second folder is made unnoticed.

No node starts while `/etc/fstab` lists a mount at or above its data folder, without `noauto`, that the kernel's table lacks. That needs no earlier start.

That leaves a very first start before a mount that nothing announces. No check can refuse it: all that the node can see is the same as on a machine that will never have
that mount. But it loses nothing, and no answer is wrong. The note is durable before anything is confirmed. When the mount comes, the node stops confirming and signing,
and no later start is allowed on the other disk. The error says what to do, and all that was confirmed is there once the folder is uncovered or moved.

## Tests

- `a_node_without_a_mount_file_does_not_start_before_a_disk_that_fstab_does_not_list`, in the node's `faults.rs`. The folder on its disk is now made by a start that has the file.
- `a_first_start_is_refused_only_under_a_listed_mount_that_has_yet_to_be_made`, in `mount_file.rs`.
- With real nodes and real mounts, in `tests/audit/test_mounts.py`: `test_a_first_start_waits_for_a_disk_that_fstab_lists`,
  `test_a_container_that_is_given_its_data_folder_starts_whatever_its_fstab_lists`, and for the last case above
  `test_a_disk_that_is_mounted_over_a_running_node_is_neither_changed_nor_used`.

The first of those three was seen to fail without the check of `/etc/fstab`, and the second without its exception.

## Cost

A program that embeds the library must set `mount_file` to have a folder made. A start reads two small tables. A stale line in `/etc/fstab` above the data folder keeps a
node from starting until it is taken out, and the message says so. So does such a line in a container's image, if the folder is not on a volume.

## Failed tries

None was built. A note in the folder's parent was rejected: the parent is often on the data disk, and is away with it. A note in the user's home was rejected too: a service
may have none, and the notes of temporary folders would pile up there.

## Review

An independent review found that the check looked at every mount in `/etc/fstab`, so by reading, a share whose server was down would hang each start. It now passes over
those that are mounted. `a_first_start_is_refused_only_under_a_listed_mount_that_has_yet_to_be_made` has a case for that, in which a link stands in for the share.

A second review read the check of `/etc/fstab`, and ran the audit's test. It passes, and fails once the line says `noauto`, since the node then starts. The audit's `refusal`
only gained a wrapper. It also read that a sandbox which shows the host's `/etc/fstab`, and binds the data folder without the mount above it, is refused although its disk is there.
The check now passes over a folder that is on another device than the mount point.

A third review asked whether the first start that is still allowed can lose data or sign twice. Not while the note outlives the mount. But the node made the note's directory
along with the data folder, so a note beside the folder was hidden with it, and any early start passed. An absent directory now refuses the start
(`a_node_does_not_start_before_a_disk_that_has_the_directory_of_its_mount_file`). A note directly in the mount point was still hidden unnoticed, which
is [bug 114](114-a-note-in-the-mount-point-was-hidden.md). The guide's remedy would have mixed two folders if the disk had one already, and now says so.
The marked test still demands that a start without the file makes no folder under the mount point.
