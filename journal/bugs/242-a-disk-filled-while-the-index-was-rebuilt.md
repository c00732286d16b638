# 242. A disk filled for good while the chain's index was rebuilt

## How it showed

The developers' search found it: `kestrel explore --seed 810001930` failed with "never recovers from a disk fault". A node with an archive and a small disk was restored
from a torn backup, which lacked the chain's index and the latest 31 rooted blocks. Its disk filled and stayed full, with its archive up.

## Cause

The index is rebuilt backwards, and each lacking block must be fetched before the next is known. Until the oldest was there, the archiver could not name the oldest blocks
of the chain, and it moved no others. The fetched blocks and the new ones filled the disk, so the oldest could never be written.

## Fix

If the index waits for a block and room is short, the archiver moves the rooted blocks after that one, newest first. They take the usual steps, but the record's slot
stays, so each is verified again when its turn comes. A rooted block without a file was already looked for in the archive.

The archive's identity and the blocks that moved last are durable before a file goes. A record that names such blocks counts as used although its slot is 0. So another archive or
an emptied one is refused, as is a start without any. Neither the scrub nor a search fetches those blocks from peers again, or they would fill the disk once more.

## Tests

- `a_full_disk_is_freed_while_the_index_waits_for_more_blocks_than_it_has_room_for`
- `no_block_moves_ahead_of_a_damaged_index_before_its_archive_is_on_record`, which cuts the power at every step.

Both fail without the fix, and the seed passes with it.

## Cost

- Recent rooted blocks may be only in the archive while older ones are local. Each is downloaded once more when its turn comes.
- Every try at the unfinished page of the index reads the headers of up to 31 blocks from the archive. That is slow on S3, and waits while the archive is down.
- A restart forgets which blocks have moved ahead. The scrub may then fetch them from peers, as it does when the record is lost.
- The record's layout is the same. An earlier build would start without an archive on a record whose slot is 0, and fetch those blocks from peers.

## Failed tries

None.

## Review

An independent tester ran this case on real processes at `f828896`, before and after the fix. No block was lost through 25 kills and swapped, emptied or absent archives.
The tester found [bug 266](266-blocks-that-moved-ahead-filled-the-disk-again.md).
