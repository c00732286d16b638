# 92. A start with nothing to compare its mount with

## How it showed

A library node without `Config::mount_file` started while its disk was away, and made a new folder under the mount point. Any node does so at its very first start.
What it confirms there, blocks and signed slots, is hidden when the mount comes.

## Cause

The fix of [bug 2](02-blocks-were-confirmed-under-a-mount-point.md) compares the folder's place with a note from an earlier start. These starts have no note.

## Fix

In part. No node starts while `/etc/fstab` lists a mount at or above its data folder, without `noauto`, that the kernel's table lacks. That needs no setting and no earlier start.

Open for mounts that are made by hand, by a script or by a unit of systemd, and on systems other than Linux. Left to try:

- Make `mount_file` an argument of `Config::new`, so that a program has to choose. That changes every caller.
- Read systemd's mount units too.

No check can help a first start before a mount that nothing announces: all that the node can see is the same as on a machine that will never have that mount. Only the
operator can tell it, by a step that makes the folder, and a node must come back by itself on an empty disk.

## Tests

- `a_first_start_is_refused_only_under_a_listed_mount_that_has_yet_to_be_made`, in `mount_file.rs`.
- `test_a_first_start_waits_for_a_disk_that_fstab_lists`, in `tests/audit/test_mounts.py`, with a real node and a real mount.
- `a_node_without_a_mount_file_does_not_start_before_a_disk_that_fstab_does_not_list`, in the node's `faults.rs`, is expected to fail.

## Cost

A start reads two small tables. A stale line in `/etc/fstab` above the data folder keeps a node from starting until it is taken out, and the message says so.

## Failed tries

None was built. A note in the folder's parent was rejected: the parent is often on the data disk, and is away with it. A note in the user's home was rejected too: a service
may have none, and the notes of temporary folders would pile up there.

## Review

An independent review found that the check looked at every mount in `/etc/fstab`, so by reading, a share whose server was down would hang each start. It now passes over
those that are mounted. `a_first_start_is_refused_only_under_a_listed_mount_that_has_yet_to_be_made` has a case for that, in which a link stands in for the share.

A second review read the check of `/etc/fstab`, and ran the audit's test. It passes, and fails once the line says `noauto`, since the node then starts. The audit's `refusal`
only gained a wrapper. By reading, not tried: a sandbox that shows the host's `/etc/fstab`, and binds the data folder without the mount above it, is refused although its disk is there.
