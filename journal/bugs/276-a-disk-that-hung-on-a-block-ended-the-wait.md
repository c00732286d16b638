# 276. A disk that hung on a block ended the wait for a chain

## How it showed

An independent tester of the fix of [bug 268](268-a-failing-disk-ended-the-wait-for-a-chain.md) found it on real processes, at `0a78825`. In 4 of 15 runs a node on an old disk whose syncs hung said ready without a final block that a peer served.

## Cause

The store had confirmed the block's set without a sync, and then hung on the block. That fix did not count it as a hang.

## Fix

It counts, as it already did for bug 234.

## Tests

`nodes_on_old_disks_that_hang_on_a_block_whose_set_they_took_are_not_ready_without_it` fails without the fix.

## Cost

That of bug 268.

## Failed tries

None.

## Review

An independent tester reran the case on real processes, before and after the fix, and found no fault. It made no new attack on this one.
