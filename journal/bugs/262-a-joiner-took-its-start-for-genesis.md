# 262. A joiner that lost both states and one page took its start for genesis (open if more is lost)

## How it showed

An independent tester of the fixes of bugs 246 and 250 to 254 found it on real processes, at `0a00b62`.
With page 0 of `chain` garbled too, the node said `NOT_FOUND` of all 199 rooted blocks before its start, in 8 of 8 runs. Neither a restart nor `kestrel fill` mended that.

## Cause

Only that page said where the chain begins, and a chain without a start begins at genesis.

## Fix

The start follows the blocks' own files back from the lowest sound page. A search also fails now if it ends at a block whose parent no page has, where it said that the slot was skipped.
A node with an archive also finds its start in `archive/chain-ends`; [bug 275](275-the-newest-archived-blocks-needed-a-peer.md) has that fix and its cost.

## What is left

If it lacks that copy, and those files are archived or lost, the node still takes its start for genesis. It denies no block, but gives `INTERNAL` for earlier slots, and does not fill them in.
The first opening after page 0 has been made again finds the start ([bug 272](272-a-joiner-without-its-start-never-archived-again.md)). A running node cannot move its start forward.

## Tests

`a_joiner_that_loses_both_states_and_its_first_page_does_not_begin_at_genesis` and `a_joiner_that_cannot_find_its_first_block_denies_no_earlier_one` fail without the fix.
`…_and_its_first_page_finds_its_archived_start` fails without the copy. `a_joiner_that_loses_the_copy_of_the_chains_ends_too_finds_its_archived_start` is expected to fail.

## Cost

That one start reads up to 32 manifests for each damaged page.

## Failed tries

At first a start that could not find the first block gave up the whole chain. That made bugs [270](270-a-chain-that-was-given-up-left-its-pages.md) and [271](271-a-chain-that-was-given-up-took-its-archive-along.md), and was undone.

## Review

An independent tester reran the case on real processes at `0a78825`, checked the changed tests, attacked the fix, and found bug 272.
