# 262. A joiner that lost both states and one page took its start for genesis

## How it showed

An independent tester of the fixes of bugs 246 and 250 to 254 found it on real processes, at `0a00b62`.
With page 0 of `chain` garbled too, the node said `NOT_FOUND` of all 199 rooted blocks before its start, in 8 of 8 runs. Neither a restart nor `kestrel fill` mended that.

## Cause

Only that page said where the chain begins, and a chain without a start begins at genesis.

## Fix

The start follows the blocks' own files back from the lowest sound page. If those do not lead to the first block, it has no root, as if all of `chain` were lost.

## Tests

`a_joiner_that_loses_both_states_and_its_first_page_does_not_begin_at_genesis` fails without the fix.

## Cost

A node that began at genesis looks the same. If it loses both states and that page, and its first blocks are archived, it now needs its peers to get its root back.

## Failed tries

None.
