# Blocks were confirmed under a mount point

## How it showed

After a lazy unmount of the data disk, a node went on confirming blocks, roots and signed slots in the directory underneath. A node
that started before the mount made a new folder there, and overwrote the real folder's state once the mount came. That cost 40 rooted blocks and the signing record.

## Cause

The store looked up every file by its path, and created what was absent. And nothing told an empty mount point from a new disk.

## Fix

- The store holds its folder open, and finds every file through it (`io/pinned.rs`). So it can change no other folder.
- Before each batch of writes it checks that the path still leads to that folder, and that `identity` is there. If not, the writes fail. A check afterwards
  would add nothing: a folder that goes just after the check is in the same state as one that goes just after the answer.
- A file outside the folder, `mount_file`, keeps the folder's path from the top of its own file system, and where that file system is entered.
  A node does not start if either has changed. So it confirms nothing before a late mount, while a wiped or replaced disk still passes.

The command always keeps that file. A program that embeds the library must name one, since the library knows no place outside the folder.
Another disk at the same mount point looks like a replaced one, and a node's very first start has nothing to compare with. Its next start then refuses.

## Tests

- `nothing_is_acknowledged_that_was_written_under_the_mount_point_of_the_data_folder`, and the two tests after it.
- `tests/audit/test_mounts.py`, with real nodes and real mounts.
- The explorer mounts an empty disk, or a copy of the node's own, over a running node's folder.

## Cost

One `stat` and one `open` for each batch of writes. A node whose config is in a read-only directory must set `mount_file`. Moving a folder to
another mount under the same path takes one more step.

## Failed tries

None was built. Refusing every empty folder, as the archive does, was rejected: a node that comes back with an empty disk must catch up by itself.

## Review

An independent review found one way round. With `/mnt/ssd/data` bound to `/data`, the folder's path on its own file system is the same before and
after the mount, and a real node started without its disk. The file now has the second line, and
`test_a_node_does_not_start_before_a_directory_of_the_same_name_is_mounted` shows it. The review also added the explorer's fault. It checked
that `FillingDisk` only passes the new calls on, and that the service in `deploy/` can write its `mount_file`.

A first start, and a library node without `mount_file`, are [bug 92](92-a-start-with-nothing-to-compare-its-mount-with.md).

A second review read the new line of the file against a container's volume and a sandbox, and found nothing.
