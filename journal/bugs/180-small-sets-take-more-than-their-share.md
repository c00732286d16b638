# 180. Blocks of small sets that do not connect took more than their share of the limit

## How it showed

An independent tester of the fix of bug 176 found it on real processes, at `dc5bd0c`.
With the coding `1:1`, such blocks took 4.4 MB under a limit of 2 MB, as they did at `c98a642`. The node freed them once the root had passed them.

## Cause

The share of the limit counted a block's bytes, and the store pads each set to a page.

## Fix

The padding counts against every share, and not only against that of [bug 176](176-loose-blocks-raised-their-own-share.md).

## Tests

`loose_blocks_of_small_sets_take_about_half_of_the_limit_on_the_disk` has only lost its mark.

## Cost

None.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `49b922f`. The first case now takes 1.39 MB.
