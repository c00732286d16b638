# 126. A replay said `connected` of a block whose parent it never reported

## How it showed

An independent tester of the clients found it on real processes, at `b8901cb`.
A subscriber came back after more than 2,048 events. Of a fork that had been pruned meanwhile, it was told `complete` and `connected` of the child, and only `pruned` of the parent.
That happened five times in two soaks of 150 s with random forks.

## Cause

The child's events were still remembered, and the parent's were not. The store makes events again only for the blocks that it holds.

## Fix

A remembered `connected` is left out unless the replay has given the block's `complete`, and the `connected` of a parent that is in its range.

## Tests

`a_replay_connects_no_pruned_block_whose_parent_it_has_forgotten` fails without the fix. It also checks that a pruned block whose parent is known is still told as connected.

## Cost

A subscription with a replay makes one more pass over the 2,048 remembered events, on the packet thread, and holds two small tables.

## Failed tries

The first try went by the remembered `pruned` events. The test still failed, since a loser leaves the forks some time before it is pruned.

## Review

An independent tester reran the case on real processes at `7680d06`, attacked the fix, and found no fault.
