# 169. A moved tree started without its disk

## How it showed

An independent tester of the fix of bug 155 found it on real processes, at `479d88d`.
It is [bug 155](155-a-moved-directory-started-without-its-disk.md) with `data_dir = "../data"`. The node signed a slot twice.

## Cause

The way from the mount file to the folder was noted only if it led downwards.

## Fix

The way may begin with `..`, and the mounts are compared from where it turns.

## Tests

`a_tree_that_moves_must_bring_the_mount_of_a_folder_beside_the_nodes_directory` fails without the fix.

## Cost

None.

## Failed tries

None.
