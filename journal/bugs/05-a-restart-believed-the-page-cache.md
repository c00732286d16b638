# 5. A restart believed the page cache

## How it showed

Without direct I/O, a block's sync failed, and so did cutting its file back. The process restarted, found the block, and rooted it. After a later
power cut the block was gone. This was seen on the test disk, which models Linux's cache, and not on a real one.

## Cause

After a failed sync the kernel keeps the pages and counts them as saved. Opening read them, synced them to no effect, and took them for durable.
The state files, `dropped` and `archive/before` had the same flaw.

## Fix

Opening writes those files, and the slot files of the latest commit, over themselves, and syncs them. If the disk is too full for that, the store
opens, and writes no block or state until it has been done. Any other failure keeps it from opening, as a failed sync does. A failed sync also asks Linux
to drop the file's pages, for the case that the disk is still too full at the next start. No test shows that part.

## Tests

`a_block_that_a_restart_finds_after_a_failed_sync_survives_a_power_cut_once_it_is_rooted`,
`whatever_a_restart_finds_after_a_failed_sync_survives_a_power_cut`, and
`a_store_that_opens_on_a_full_disk_confirms_nothing_until_what_it_found_is_durable`.

## Cost

Without direct I/O, a start writes about 300 kB and the files of up to 16 slots. With it, nothing.

## Failed tries

None.

## Review

An independent review found that writing a file over itself cannot tear it, since every sector gets the bytes that it had, and the random histories of bug 3 crashed in it
without loss. It found three gaps, each now with a test in `double_faults`:

- While the files were still to be written again, the archiver moved blocks for a root that only the cache had, and a power cut lost them. It now waits.
- Writing them again could not take space from the reserve, which a file system that copies on write needs.
- After a state file was lost, a save goes to both. If it failed at the second, the next save began with the first, and a power cut left no state.

It checked that the explorer is stricter than before: a kill no longer has to be a power cut after a failed sync. The cost above leaves out `witnesses`, of up to 4 MiB.

A second review read these three mends, and found nothing.
