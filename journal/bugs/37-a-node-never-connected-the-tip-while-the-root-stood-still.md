# 37: a node never connected the tip while the root stood still

## How it showed

A node with a disk limit was away while nothing was finalized. It fetched the gap up to its limit, and then waited for a root that might need its own vote.

## Cause

At the limit, repair stopped going through a gap until the client had rooted what was connected. That wait had no end.

## Fix

It is bounded by the same rule as the wait of [bug 36](36-a-node-at-its-limit-stopped-following.md): after 2 s the gap is fetched forwards at twice the pace
of slots, unless the disk itself is nearly full.

## Tests

`a_node_that_was_away_while_the_root_stood_still_connects_the_tip_without_a_new_root`

## Cost

A node that is far behind, and whose client names no root, goes over its limit, since it cannot tell that from a root that stands still. Once blocks that
do not connect take half of the limit, such a gap is fetched one block in each round trip.

## Failed tries

None was built. Ignoring the limit whenever nothing can move would have let a new node fill its disk at the speed of its link, before its client named a root.

## Review

An independent review found that the tip was still never connected if the node also lacked more than its limit below the root, and its archive was down.
[Bug 36](36-a-node-at-its-limit-stopped-following.md#review) tells of that and of two other gaps in the shared rule, which are all mended.
