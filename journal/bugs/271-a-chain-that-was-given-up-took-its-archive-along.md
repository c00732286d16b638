# 271. A chain that was given up took its archived blocks along

## How it showed

An independent tester of the first fix of [bug 262](262-a-joiner-took-its-start-for-genesis.md) found it on real processes, at `2a76513`, in 3 of 3 runs.
A node that had begun at genesis lost both states and page 0 of `chain`. It no longer served its 166 archived blocks, as it had before that fix.

## Cause

Its first block was archived, so the start could not tell it from a joiner, and gave up the chain.

## Fix

That part of the fix was undone.

## Tests

`a_chain_from_genesis_keeps_its_root_and_its_archived_blocks_without_states_and_first_page` fails with it.

## Cost

What is left of bug 262.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `0a78825`, checked the changed tests, attacked the fix, and found no fault.
