# 108. The blocks before a start fill a disk for good

## How it showed

Seed 64 of 300 in the explorer, after the fix of bug 91 had made small blocks larger. A node on a small disk completed more than its limit of blocks, and was then given a
start whose parent it lacked. It reached the root, but its disk fault never ended, although its archive was up and it had been asked to fill in.

## Cause

A block before the start may be final or a loser, so it is neither archived nor pruned until filling in reaches it. Filling in needs room for the start's parent, and
only the next block above the root may use the reserve.

## Fix

While a node has a disk fault, is at its limit and holds blocks from before its start, it fills in whether or not it was asked to, and the start's parent may use the
reserve. Over the limit that block moves to the archive at once, which gives the space back. It is fetched beside the next finalized block, so neither waits for the other.
Filling in still waits for room while a block can move, so an outage of the archive does not let it use up the reserve.

If no peer has the blocks between those and the start, the node cannot tell whether they are final. It keeps them, and room must be made.

## Tests

In the explorer's `disk_trouble.rs`: `a_joiner_frees_a_disk_that_the_blocks_before_its_start_have_filled`, and on both schedules
`a_joiner_frees_such_a_disk_unasked_across_a_gap_and_after_an_outage_of_its_archive`. Both were seen to fail without the fix.

## Cost

Such a node fetches and archives the whole gap before its start, one block at a time, although its client did not ask for it. Its disk stays full until that is done.

## Failed tries

None.
