# 83: A leader can have far more than four versions of a slot stored (open)

## How it showed

A leader with 1% of the stake had 12 slots above the root. It gave four versions of each as its tip, oldest slot first, and each version had ancestors of its own
in all the earlier slots. A node stored 312 blocks for those 12 slots. The threat model promises about four for each.

## Cause

The fix of [bug 35](35-four-versions-kept-the-true-one-out.md) fetches the parent of every held block, whatever the limit. So `k` slots above the root cost `2k(k + 1)` blocks,
until the root passes them. A disk's limit still bounds those that do not connect (D8).

## Fix

None yet. The fix of bug 35 stays, since that bug kept a node from ever catching up, and this one ends with the next roots.

## Tests

`stalled_repair::a_leader_gets_only_a_few_versions_of_each_slot_stored_however_it_chains_them`, which is expected to fail.

## Cost

None.

## Failed tries

None was built. Until the client names a block, a node cannot tell the true chain from a planted one, and three bounds were given up on paper:

- Exempting only a parent whose child has another signer. Two keys get round that, and a leader's true blocks in a row are kept out again.
- Asking twice as many held descendants for each further version. That brings bug 35 back while the chain is halted.
- Fetching further versions at a fixed rate. The planted chains can then take nearly all the turns of the true one.

What might work is to exempt only the ancestors of tips that over a third of the stake has named.
