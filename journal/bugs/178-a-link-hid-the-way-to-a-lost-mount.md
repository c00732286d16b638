# 178. A link hid the way to a mount that a moved tree had lost

## How it showed

An independent tester of the fix of bug 169 found it on real processes, at `dc5bd0c`.
It is [bug 169](169-a-moved-tree-started-without-its-disk.md) with a symbolic link on the way, such as `data` to `../data`. The node signed a slot twice.

## Cause

The way from the mount file to the folder was noted only as it is spelled. Through a link it always leads outside.

## Fix

The way is also noted without links.

## Tests

`a_tree_that_moves_must_bring_the_mount_of_a_folder_that_a_link_leads_to` fails without the fix.

## Cost

The mount file has two more lines.

## Failed tries

None.
