# 94. A wrong block passes for one that a root covers

## How it showed

A node held a block by the leader of a wrong validator file, and had recorded that it vouches for later slots. After a restart with the corrected file, it still counted the block.

## Cause

The fix of bug 1 saves the last slot that is vouched for, and not the blocks. Any block up to that slot which a restart finds ruled out is taken for an ancestor of the named root.
The slot is also raised for a block that completes while its epoch is still being written.

## Fix

Open. A mark on each block that a root lets in would close it, and changes the format of a slot's file.

## Tests

`a_corrected_validator_file_voids_a_wrong_leaders_block_before_a_root_that_is_being_fetched`, which is expected to fail.

## Cost

None.

## Failed tries

None.
