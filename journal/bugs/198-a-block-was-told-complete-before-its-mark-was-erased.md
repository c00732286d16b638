# 198. A block was told complete before its mark was erased

## How it showed

An independent tester of the core found it on real processes, at `d1fd3b9`, with syncs of up to 600 ms. An epoch sets a block aside, and its file is lost. The client names it as the root, it is fetched,
and the node says `complete` and is killed. After the restart the replay said only `voided` of that final block, and `GetBlock` was `UNAVAILABLE` until the root was named again, in 3 runs of 4.

## Cause

The fix of [bug 158](158-a-refetched-block-kept-its-mark.md) erased the mark by a later write, which waited behind every other record.

## Fix

The store erases the mark as part of `Write::Block`, once the block is synced. The protocol's list of stale marks is gone.

## Tests

`a_block_that_is_fetched_again_has_lost_its_mark_by_the_time_it_is_told_complete` and the store contract's `writing_a_block_erases_its_mark_and_no_other` fail without the fix. The tester's case then held in 3 runs of 3.

## Cost

Each block's write looks through the log's 4,096 cells in memory. A marked block takes one more sync before `complete`, and fails if that does. No format changes.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `f97f98a`, found no new fault in it, and found the changed tests as strict.
