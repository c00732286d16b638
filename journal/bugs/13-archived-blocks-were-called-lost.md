# Archived blocks were called lost

## How it showed

After `archive/before` was removed, which is the remedy for its damage, every archived block gave `DATA_LOSS`.

## Cause

Only that record said where to look. The node looked in the archive again only at its limit, and then downloaded each object twice.

## Fix

A rooted block that has no file is looked for in the archive, for clients and for peers. If its move is not on record and the archive does not give it, it is
fetched from peers as before, also while the archive is down. The archiver moves the oldest block whenever that has no file, with one download, so the record comes back by itself.

## Tests

`a_block_that_the_archive_has_is_not_called_damaged_once_the_record_of_the_move_is_gone`,
`without_the_record_of_the_moves_the_archive_is_read_at_once_and_the_record_comes_back` and `a_local_block_that_is_lost_is_reported_although_the_archive_is_down`.

## Cost

With an archive, a peer's query about a slot behind the root opens one more file. A read of a lost local block waits for the archive before it fails.

## Failed tries

None.

## Review

An independent review read the fix against a wrong archive and one that is down, and moved blocks in the random histories of bug 3. It found bug 84, and nothing in this fix.
