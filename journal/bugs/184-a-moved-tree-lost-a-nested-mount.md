# 184. A moved tree started without a disk that was mounted inside another mount

## How it showed

An independent tester of the fix of bug 178 found it on real processes, at `d1fd3b9`.
The data disk was mounted inside another mount of the node's tree, and the tree moved with only the outer one. The node made a new folder, and signed a slot twice.

## Cause

The mount file noted only whether the way to the folder leaves the tree's own file system, and it did so both times.

## Fix

It notes the last step at which the way does so. The tester's trial now ends in a refusal, and its control still starts.

## Tests

`a_tree_that_moves_must_bring_a_mount_that_is_inside_another` fails without the fix.

## Cost

A tree whose folder has its own mount, and whose mount file is of an earlier build, is refused if it has also moved since its last start. The message says what to do.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `49b922f`, and found no fault in it.
