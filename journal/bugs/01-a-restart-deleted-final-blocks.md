# 1. A restart deleted final blocks

## How it showed

A newcomer with only the validator file named a final block, and was killed while it fetched the chain. After the restart it reported
blocks `voided` that it had reported complete, and could no longer read them.

## Cause

Every start voided the held blocks by the schedule that the node knew. The named root that had let them in was only in memory.

## Fix

Before the node stores, keeps or restores a block that the epochs on its disk may rule out, it saves the last slot that it vouches for: that of the named
root, or of the block. A start voids nothing up to that slot, and no later epoch voids such a block or its ancestors. Beyond it, a start only sets
blocks aside. An epoch also voids the blocks that are still on their way to the disk, and is itself written only after the voiding.

## Tests

`a_restart_voids_no_completed_ancestor_of_a_named_root`, `a_past_epoch_voids_no_completed_ancestor_of_a_root_that_a_restart_has_forgotten`,
and, for the window, `no_crash_leaves_a_late_epoch_on_disk_beside_a_block_that_it_rules_out`.
Also `no_crash_voids_a_block_that_a_named_root_or_an_unsaved_epoch_has_let_in` and `a_restart_voids_no_block_that_a_named_root_has_kept_from_an_epoch`.

## Cost

The state may be 8 bytes longer, and older folders still open. A block that the stored epochs rule out, or whose epoch is still being written, waits for one
more sync: once for each named root, or else for each block.

## Failed tries

The first fix voided nothing at a start, and took every held block that the schedule rules out for final. The review below broke that.

## Review

An independent review found two ways for such a block not to be final, and the first fix kept and served it in both: the validator file is corrected, as the
operations guide advises; or the block's mark in `dropped` is pushed out. `a_corrected_validator_file_voids_the_blocks_of_the_wrong_leader` and
`a_voided_block_does_not_count_again_when_its_mark_is_lost` failed, and led to the saved slot. The record is a slot and not a list of blocks, so either event
would still spare a wrong block in the slots before a root by which the node is syncing, until that root prunes it. That was [bug 94](94-a-wrong-block-passes-for-vouched.md), whose fix made the record a list of blocks.

A second review found two faults in the saved slot, and mended both.
- A block whose shreds had waited for an epoch was stored before the node counted that epoch as unsaved, so nothing vouched for it, and a crash voided it:
  `no_crash_voids_a_block_whose_shreds_had_waited_for_its_epoch`.
- The vouching for each new block went ahead of the epoch. While a sync took as long as a slot, `AddEpoch` was never answered:
  `an_epoch_is_saved_although_a_new_block_comes_during_every_sync`. They now take turns.
