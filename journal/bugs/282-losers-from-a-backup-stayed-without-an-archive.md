# 282. Losers that a live backup brought back stayed for ever without an archive

## How it showed

The independent check of the promises found it on real processes, at `591456a`. A running node's `blocks` was copied before a root pruned five forks, and the rest after. On the restored node all five files stayed,
through restarts (P12, P36). They were never listed or read.

## Cause

Opening looks only at unsettled slots and at those after the root. Since [bug 143](143-a-backups-pruned-forks-stayed-for-ever.md) the archiver removes such files, but nothing else did.

## Fix

The scrub removes them by the archiver's rule, and with its code. The slot must lie between a rooted block and the parent that this block names, so no block in it can be final.
That the chain lacks a slot is never enough. Nothing goes while the slot is being written or holds a fork, while the root may not be durable, or once the store is closed.

## Tests

`the_scrub_removes_the_files_of_pruned_forks_that_a_live_backup_brings_back` fails without the fix. `the_scrub_keeps_a_fork_that_has_yet_to_be_pruned` and
`the_scrub_removes_no_final_block_whichever_states_and_indexes_are_lost` guard the other side.
The trial was run again on real processes. Both of its runs failed before the fix, and held after it.

## Cost

The scrub lists a few directories for each 32 rooted blocks that skip a slot. The files go at the scrub's pace, newest first, and not at all if it is switched off. No witness is made of them, as in bug 143.

## What is left

A pruned rival of a rooted block comes back in that block's own file. It stays until the block moves to an archive.
`the_scrub_removes_a_pruned_rival_that_a_live_backup_brings_back_in_a_rooted_blocks_file` shows it, and is expected to fail.

## Failed tries

None. Taking the rival out means rewriting the file of a final block, which only the writer may do. That was not tried.

## Review

An independent tester attacked the fix on real processes at `1ef9e49`. In 130 restores, 2,223 files of pruned forks were removed, and none of a final block.
