# 142. An archive that was given to a full disk never freed it

## How it showed

A node without `[history]` filled its disk. The operator gave it an archive, as the guide says. It uploaded its four oldest blocks again and again, removed none, and stayed behind for good.
Found by an independent tester of the operator's tools, on real processes.

## Cause

No block was removed until `archive/before` recorded its move. That file was first made when the node got an archive, and there was no room for it.

## Fix

Every new folder gets the file. If it is absent all the same, because the folder is older or the operator has removed a damaged one, and the disk refuses it for want of space, the verified
blocks are removed first. Every later step tries to make the file, and the archiver goes on meanwhile, since other writes may take the room that it frees. That loses nothing: since bug 13
a rooted block without a file is looked for in the archive.

## Tests

`an_archive_that_is_first_given_to_a_full_disk_frees_it_and_every_removal_is_on_record`, `a_full_disk_that_has_lost_the_record_of_moves_is_freed_and_a_power_cut_loses_nothing` and
`the_record_of_moves_is_made_later_if_other_writes_take_the_room_that_was_freed`. The tester's trial was run again, and the node caught up.

## Cost

8 kB and a directory in every folder. At first, damage to both copies of the file kept a node without an archive from starting too, which was bug 174. A node that crashes between
the removals and the record knows no more than it did without the file: it accepts any archive with an identity, and starts without one.

## Failed tries

None. Taking the room from the reserve was not tried, since a disk that has filled under load has spent that on finalized blocks.

## Review

An independent tester reran the case on real processes at `c98a642`, and attacked the fix. What it found there is bugs 163, 164 and 172.
