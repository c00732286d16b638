# 1. A restart deleted final blocks

## How it showed

A newcomer with only the validator file named a final block, and was killed while it fetched the chain. After the restart it reported
blocks `voided` that it had reported complete, and could no longer read them.

## Cause

Every start voided the held blocks by the schedule that the node knew. The named root that had let them in was only in memory.

## Fix

A start voids no block. That step was there for a crash in the middle of a late epoch, so the window is closed instead: an epoch
also voids the blocks that are still on their way to the disk, and is itself written only after the voiding.

It follows that a held block which the schedule rules out was let in by a named root. So the block on disk is its own record of that,
and no later epoch voids it or its ancestors.

## Tests

`a_restart_voids_no_completed_ancestor_of_a_named_root`, `a_past_epoch_voids_no_completed_ancestor_of_a_root_that_a_restart_has_forgotten`,
and, for the window, `no_crash_leaves_a_late_epoch_on_disk_beside_a_block_that_it_rules_out`.

## Cost

No format changes. A former leader's block can stay until the root prunes it, in a copy of a folder that was taken during the very
call that voided it.

## Failed tries

None. Storing the named root was weighed and not built: it costs a sync for each root that must be fetched, and a mistyped root would outlive a restart.
