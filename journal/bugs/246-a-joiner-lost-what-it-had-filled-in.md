# 246. A joiner that lost both states lost what it had filled in (open if a third file is lost too)

## How it showed

An independent tester of the operator's tools found it on real processes, at `8100249`, in 3 of 3 runs.
A node joined at block 300, filled in to genesis, and lost both state files. It then said `OUT_OF_RANGE` of 299 rooted blocks whose files it had, and `inspect --verify` found no flaw.

## Cause

Without a state the chain was made from `chain` alone, which begins at the block at which the node joined.

## Fix

Such a start goes on backwards: by the pages of `earlier-chain` that link on, and else by the parents in the blocks' own files.

That left out the oldest blocks if they had moved to the archive. Only the state named them, since they fill no whole page, and a start never calls the archive. The same held behind a page that was lost too, and for all of them while `chain` had no whole page.
A start now finds those by `archive/chain-ends`; [bug 275](275-the-newest-archived-blocks-needed-a-peer.md) has that fix and its cost.

## What is left

Those blocks need a peer if that file is lost too. Their objects stay. Left to try: have filling in look in the archive before it asks the peers.

## Tests

`a_joiner_that_loses_both_states_keeps_the_blocks_that_it_had_filled_in` fails without the first fix, and `…_keeps_the_filled_in_blocks_that_it_has_archived` without the second.
`archived_filled_in_blocks_are_found_although_the_copy_of_the_ends_is_lost_too` is expected to fail.

## Cost

That one start reads all of `earlier-chain`, or without it the manifest of each filled-in block.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `0a00b62`, and found the changed tests as strict as before. It attacked the first fix, and found bugs 262 and 264.
