# 113. A bad sector in an archived object was never mended, and stopped the archiver

## How it showed

One sector of one object in a folder archive gave `EIO`. Reading that block said `UNAVAILABLE` for ever, although peers had it. If the object was one that a node had yet to move, or the one
that had moved last, that node moved nothing more, and its disk filled. Found by two independent testers, of the operator's tools and of the clients, on real processes.

## Cause

Every failed read meant that the archive was down.

## Fix

A folder archive marks a read of an open object that the medium fails. If that happens twice, and `identity` can be read after each try, the object reads as empty. From there on it is damaged like any
other: a read reports it if the archive is the node's own, a move writes it anew, and as the block that moved last it still shows that the archive has not been emptied (bug 100). The folder first drops
`identity` from the page cache, or a dead drive would pass for a bad sector. Every other error, and every error of S3, still means that the archive is down (bug 13).

## Tests

`an_object_with_a_bad_sector_is_damaged_and_is_replaced_once_the_block_is_fetched_again` and `a_bad_sector_in_an_object_that_another_node_wrote_or_that_moved_last_stops_no_move`.
`an_archive_whose_drive_reads_nothing_is_down_and_has_lost_nothing` guards the other side. They use an archive in memory. The folder's own part is shown only by the testers' three trials, which inject `EIO` into a
real process and were run again. Nothing shows the dropping of the cache.

## Cost

Three more reads for a bad sector. A bad sector in `identity` itself, in an inode or in a directory still counts as an outage, and needs the operator.

## Failed tries

None. Taking any error for damage while the identity can be read was not tried: a store that throttles would then have sound blocks called lost.

## Review

An independent tester reran the case on real processes at `c98a642`, and attacked the fix. What it found there is bugs 163, 164 and 172.
