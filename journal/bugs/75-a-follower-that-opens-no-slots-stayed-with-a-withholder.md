# 75. A follower that opens no slots never left a withholder

## How it showed

With slots 65,536 apart, a follower that was only told decided ids was still with its feeder after ten withheld blocks.

## Cause

The sources of a block's shreds were counted only for live slots, and an unopened slot far from the root is never live.

## Fix

They are counted for any slot. Such a slot has no times, so the upstreams' tips say whether it is new: another upstream's shreds count against the feeder if that upstream's tip was
still before the slot in the last 10 s, and since the feed began. Blocks that are being synced therefore do not count, and the feeder's own tip has no say.

## Tests

- `a_follower_that_opens_no_slots_leaves_an_upstream_that_withholds_however_slots_are_numbered`
- `old_blocks_that_a_follower_syncs_do_not_count_against_its_feeder`, for the other side

## Cost

About 20 tips are kept. A follower whose client names each block more than 10 s late is taken to be syncing, and does not judge its feeder.

## Failed tries

None.

## Review

An independent review read the fix for a feeder that lies about its tip, and for the growth of what is counted, and found nothing.
