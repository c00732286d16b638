# 38: a full disk was never freed

## How it showed

A disk filled while the root stood still. Consensus then finalized blocks that the node held, and every write of the root failed for want of space. The same
happened if the only blocks that could move shared their files with rivals. The explorer hid that, by growing such disks.

## Cause

A new root needs pages of `chain`, and taking a rival out of a file needs a copy. Nothing was set aside for either, and the whole path was always written as one root.

## Fix

The store keeps [a reserve](../../docs/storage.md#the-reserve), which only the writes that free the disk may take. After a root has failed, the path is rooted
one block, then two, then four at a time, with prunes between. A slot's losers are pruned together, so only what stays is copied. The explorer no longer grows a
disk that blocks have filled.

## Tests

- `a_disk_that_filled_while_the_root_stood_still_is_emptied_once_a_held_block_is_rooted`
- `a_full_disk_takes_the_new_pages_of_the_chain`
- `a_full_disk_takes_a_rival_out_of_a_file`
- `the_reserve_is_no_larger_than_the_blocks_above_the_root_have_been`

## Cost

Up to 27 MB of disk with blocks of 8 MB, which is written once, as the first blocks arrive.

## Failed tries

None was built. Writing pages of `chain` ahead would have left the rivals, and [bug 39](39-forks-filled-a-disk-for-good.md).
