# 176. Blocks of small sets that never connect raised their own share of the disk

## How it showed

An independent tester of the fix of bug 152 found it on real processes, at `84e0ec9`.
With the coding `1:1` and a limit of 2 MB, a chain on a made-up parent took all of a 40 MB disk within 10 s.

## Cause

That fix gave new blocks a share of all that the disk holds. What the disk holds was measured with each set padded to a page, and their share was counted without. So each made room for more than itself.

## Fix

Against that share, each full set counts with its padding and its entries in the manifest. The share of the limit itself is counted as before.

## Tests

`loose_blocks_of_small_sets_do_not_raise_their_own_share_of_a_disk` fails without the fix.

## Cost

None.

## Failed tries

None.
