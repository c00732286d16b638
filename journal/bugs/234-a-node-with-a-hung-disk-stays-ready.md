# 234. A node with a hung disk stays ready if few peers are ahead (open)

## How it showed

An independent tester of the fix of bug 224 found it on real processes, at `27ecf93`.
Of seven equal validators, two had hung disks. The others stored two blocks, and three of them were then cut off. The two said ready for all 22 s, and ended 56 blocks behind.

## Cause

It is what is left of bug 224. Two of seven that are ahead look like liars.

## Fix

None was tried. Left to try: a node that has itself received whole blocks, and has failed to store them for some seconds, need believe no peer to know that it is behind.

## Tests

`nodes_that_cannot_store_a_final_block_are_not_ready_although_most_of_its_holders_are_cut_off` is expected to fail.

## Cost

None.

## Failed tries

None.
