# 3. A failed read deleted a completed block

## How it showed

One read failed, once, while the store opened. A block that had been acknowledged and was not yet rooted was gone, and nothing was logged.

## Cause

Recovery checks the blocks of the latest commit, and took any error for a torn write. `Store::put` had the same flaw: it replaced a set that it
could not read, and a power cut that tore the new copy then cost the block.

## Fix

A block is torn only if its data was read and fails its checksum. A read that fails is tried again page by page (`PageReader`), and a page that
still fails leaves the block in place as damaged. If a file already has a block, new sets are synced before the manifest that points to them,
so a replacement cannot be torn.

## Tests

`a_read_that_fails_once_while_the_store_opens_does_not_remove_an_acknowledged_block`, and the module `failed_reads`, which fails 1 to 9,999 reads
from each read of an opening, and makes each file's pages unreadable in turn.

## Cost

One more sync when a block is mended, or a second version is stored. A block that is both torn and unreadable is recovered as damaged, and fetched.

## Failed tries

None.

## Review

An independent review ran 1,500 random histories of the store in each of seven mixes of failed writes and reads, unreadable sectors, full disks, moves, kills and
power cuts. Failed reads alone lost nothing. What it found is under bugs 40 and 84. It checked that `FrailDisk` only gained faults.

The explorer's faults were checked by taking out one defence at a time, over 300 seeds. It found each: a read that is not tried again in 66 seeds, a start that allows no
unreadable page in 8, a page cache that is believed in 1, and a folder that is neither held open nor checked in 133.
