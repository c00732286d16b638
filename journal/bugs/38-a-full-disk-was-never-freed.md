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

## Review

An independent review read every write on the way to a root and a prune, with the witnesses, the blocks that are set aside, and the undoing of failed commits.
It found that `witnesses` could grow into space that the reserve had lent: see [bug 39](39-forks-filled-a-disk-for-good.md#review).

The three tests of a full disk fail if the reserve lends nothing, and the test of its size fails if it is written whole at once. Rooting in parts and the reserve's
greatest size had no test, and now have `a_path_whose_root_has_failed_is_rooted_in_parts_that_grow` and `the_reserve_is_no_larger_than_three_blocks_and_their_padding`.

The explorer is stricter than it was. It still grows a small disk with the files that no limit counts, and so would not notice a reserve that is too large, or
witnesses that take its space. The store's tests cover both. A folder that was written without a reserve, and whose disk is full already, needs room made once.
