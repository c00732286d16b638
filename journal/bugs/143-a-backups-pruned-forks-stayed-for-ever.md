# 143. The pruned forks of a restored backup stayed for ever

## How it showed

A live copy took `blocks` while the root stood still among forks, and the rest after it had moved. On the restored node the losers' files were never removed, and kept it over its limit.
With 256 of them it had no room at all. Found by an independent tester of the operator's tools, on real processes.

## Cause

The fix of bug 12 hid such files and left them. The archiver counted them as leftovers, and passed over those whose slot had no rooted block.

## Fix

The archiver removes a leftover whose slot lies between a rooted block and the parent that this block names. That the chain merely lacks the slot is not enough: a file before the chain's start, or
after its root, may be final, and stays.

## Tests

`the_files_of_pruned_forks_that_a_live_backup_brings_back_are_removed`, and `a_stray_file_stays_unless_the_rooted_chain_is_seen_to_skip_its_slot` for the other side. The tester's trial was run again, and no such file stayed.

## Cost

No witness is made of such a file, so the node has one only if the backup does. A node without an archive has no limit, and kept the files until [bug 282](282-losers-from-a-backup-stayed-without-an-archive.md).

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `c98a642`, and attacked the fix. What it found there is bugs 163, 164 and 172.
