# 173. Writes that are made only once were lost while the data disk was away

## How it showed

A witness that came while the folder was away was never kept, so the node could not compare that version with a later one. A block that was named for the reserve meanwhile could not take it
afterwards, so a full disk stayed full. Found by a review of the fix of bug 163, and shown only on the store, not on real processes.

## Cause

That of bug 163: the protocol makes `Write::Witnesses` and `Write::UseReserve` once, and a store whose folder was away refused and forgot them.

## Fix

Such a witness waits in memory, like one that finds the disk full. Naming a block needs no disk, and succeeds.

## Tests

`a_witness_that_comes_while_the_folder_is_away_is_saved_with_the_next_root` and `a_block_that_is_named_while_the_folder_is_away_may_take_the_reserve_when_it_is_back`.

## Cost

None. At most 1,024 witnesses wait, and a restart loses them (bug 86).

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `dc5bd0c`, attacked the fix, and found no new fault in it.
