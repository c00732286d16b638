# 180. Blocks of small sets that do not connect take more than their share of the limit (open)

## How it showed

An independent tester of the fix of bug 176 found it on real processes, at `dc5bd0c`.
With the coding `1:1`, such blocks took 4.4 MB under a limit of 2 MB, as they did at `c98a642`. The node freed them once the root had passed them.

## Cause

The share of the limit counts a block's bytes, and the store pads each set to a page.

## Fix

None yet. Left to try: count the padding there too, as [bug 176](176-loose-blocks-raised-their-own-share.md)'s fix does for the other share.

## Tests

`loose_blocks_of_small_sets_take_about_half_of_the_limit_on_the_disk` is expected to fail.

## Cost

None.

## Failed tries

None was built.
