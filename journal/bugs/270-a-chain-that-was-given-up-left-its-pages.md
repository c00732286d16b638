# 270. A chain that was given up left its pages behind

## How it showed

An independent tester of the first fix of [bug 262](262-a-joiner-took-its-start-for-genesis.md) found it on real processes, at `2a76513`, in 3 of 3 runs.
A node lost both states twice, and was given an old root in between. It then said `NOT_FOUND` of 59 rooted blocks.

## Cause

That fix began a new chain over the old one's file. The second start without a state joined the old pages to the new ones.

## Fix

That part of the fix was undone, so no chain is given up.

## Tests

That of [bug 271](271-a-chain-that-was-given-up-took-its-archive-along.md), which demands that the chain is kept.

## Cost

What is left of bug 262.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `0a78825`, checked the changed tests, attacked the fix, and found no fault.
