# 728. Four more versions of a slot kept the right one out

## How it showed

An independent review of the promises listed it. A node could not connect the slot's descendants until its client named or awaited one.

## Cause

A node fetches only four versions of a slot without the client's word, and the leader chooses which come first.

## Fix

In a slot that has a proof, the parent of a block that is alone in its own slot always has room. That adds one version for each slot at most.

It is still open for a leader that does so with two blocks in a row. Giving room to all ancestors of such a block was not built: with `k` slots above the root, a leader could have about `k²/4` blocks stored.

## Tests

`four_more_versions_do_not_keep_out_the_parent_of_an_honest_block`. `nor_do_those_of_two_blocks_in_a_row_keep_out_its_grandparent` is expected to fail.

## Cost

Forks may take five blocks for each slot, where they took four.
