# 155. A node whose directory had moved started without its disk

## How it showed

An independent tester of the fix of bug 144 found it on real processes, at `7680d06`.
The disk was mounted at `data` in the node's directory. That directory was then renamed, or reached by a bind mount, without the disk. The node made a new folder and signed. Back on its disk, it signed the slot again.

## Cause

Both the path and the real path were new, so the mount file took it for another folder.

## Fix

The file also has the folder's path from its own directory, and whether that way leads onto another mount. If the first is unchanged, so must the second be.

The tester also copied a node's whole directory to a disk, mounted that over the original, and later started the original. That start sees just what it saw before the copy, so no check can refuse it.
It is a start on an old backup, and needs a true signing floor like any other. The guide now says to leave no copy behind.

## Tests

`a_nodes_directory_may_move_but_its_folder_may_not_lose_its_own_mount_meanwhile` fails without the fix.

## Cost

The mount file has two more lines. Whoever copies a node's directory, and with it a folder that had its own disk, must remove that file.

## Failed tries

None.
