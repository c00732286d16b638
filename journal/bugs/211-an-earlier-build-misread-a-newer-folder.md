# 211. An earlier build opened a newer folder, and deleted its unrooted blocks

## How it showed

A node stored blocks of a later epoch, and was rolled back to `d1fd3b9` for 2 s. That said ready, answered `DATA_LOSS` for the rooted blocks, and deleted an unrooted one.
Found by an independent tester of the fix of [bug 149](149-a-correction-on-a-torn-backup-voids-right-blocks.md), on real processes.

## Cause

That fix put the grounds into the manifests, and left the disk format at 5. But a build of format 5 had been handed out, and it takes such a manifest for damage.

## Fix

The format is 6. A node takes over folders of 4 and 5, and renumbers them before it writes anything else, so the earlier builds refuse them.

## Tests

`a_folder_of_format_5_is_renumbered_although_its_disk_is_full_and_the_power_fails` fails without the fix. In the case above `d1fd3b9` now refuses to start, and all five blocks are read afterwards.

## Cost

There is no way back to an earlier build but a copy of the folder. A folder that a build from `5ddfb3f` to this fix has written still says 5, until a later one opens it.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `f97f98a`, found no new fault in it, and found the changed tests as strict.
