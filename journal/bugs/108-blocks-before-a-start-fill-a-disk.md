# 108. The blocks before a start fill a disk for good

## How it showed

Seed 64 of 300 in the explorer, after the fix of bug 91 had made small blocks larger. A node on a small disk completed more than its limit of blocks, and was then given a
start whose parent it lacked. It reached the root, but its disk fault never ended, although its archive was up and it had been asked to fill in.

## Cause

A block before the start may be final or a loser, so it is neither archived nor pruned until filling in reaches it. Filling in needs room for the start's parent, and
only the next block above the root may use the reserve.

## Fix

Open. Left to try: let the start's parent use the reserve while blocks before the start are held, whether or not filling in was asked for. Like the next finalized block,
it can move to the archive at once.

## Tests

`a_joiner_frees_a_disk_that_the_blocks_before_its_start_have_filled`, in the explorer's `disk_trouble.rs`, is expected to fail.

## Cost

None.

## Failed tries

None was made, for lack of time.
