# 94. A wrong block passed for one that a root covers

## How it showed

A node held a block by the leader of a wrong validator file, and had recorded that it vouches for later slots. After a restart with the corrected file, it still counted the block.

## Cause

The fix of bug 1 saved the last slot that is vouched for, and not the blocks. Any block up to that slot which a restart found ruled out was taken for an ancestor of the named root.
The slot was also raised for a block that completed while its epoch was still being written.

## Fix

The state lists the blocks, and only those that a named root covers. One save names the 64 that are being fetched, and the list is emptied once the root has passed it.
A block that no root covers is never vouched for: it waits until its epoch is on disk.

## Tests

- `a_corrected_validator_file_voids_a_wrong_leaders_block_before_a_root_that_is_being_fetched`. It used to write the saved slot by hand. Now the node really fetches the root's chain, which it must keep too.
- `a_voided_block_before_a_root_that_is_being_fetched_does_not_count_again_when_its_mark_is_lost`.
- `a_node_forgets_what_it_has_vouched_for_once_that_is_rooted`, and `a_final_block_does_not_wait_for_an_epoch_that_is_slow_to_be_saved`.

## Cost

While a node syncs without the epochs, its state is 40 bytes longer for each such block above the root, and it saves once more for up to 64 blocks, where it did once for each named root.
A block that completes while its epoch is being written waits for that write, and for the epochs that were given before it.

## Failed tries

None was built. A mark in the block's manifest was rejected: a block that is held already would need free space to get it.

## Review

An independent review read the order of the writes for several epochs that wait at once, and for a block that is covered while it is stored, kept or restored. It found no
way back to bug 1. The list holds blocks above the root that are held or were among the 64 to be fetched, and each addition removes those that the root has passed.
The marked test no longer writes the state by hand, demands the same of the wrong block, and also that the 18 right ones stay.
