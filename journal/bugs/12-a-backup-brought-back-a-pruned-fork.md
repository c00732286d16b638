# A backup brought back a pruned fork

## How it showed

A copy of a running node had a loser's file, and a state from after its prune. The restored node listed that block for good, in a slot that the chain skips.

## Cause

Readers believed any manifest that they found at a slot's path. Opening scans only the unsettled slots behind the root, so the block was no fork either, and nothing pruned it.

## Fix

`blocks_at` and `block_sets` give a block only if it is rooted or is one of the forks. The stray file is left alone, and only takes space: to delete it would be to act on what a damaged state does not say.
Since bug 143 the archiver removes it, if the rooted chain's own links skip its slot.

## Tests

`a_backup_of_a_running_store_does_not_bring_back_a_fork_that_the_root_has_passed`.

## Cost

Opening a block older than the last 32 searches the chain's index once more. A peer that asks for that very slot may still be offered the signed block.

## Failed tries

None.

## Review

An independent review read the fix against a block that is rooted during a read, filling in, and a damaged index, and found nothing. The test's new assertion only adds to it.
