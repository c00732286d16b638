# 31. A follower with every block said that it was isolated

## How it showed

Its upstream was a ready follower without a feed. Both got every block by repair, and the lower one said `Isolated` for good.

## Cause

A node without a feed offered no depth, which its followers took for having no way to the validators.

## Fix

A node that has had no feed for 1 s offers `Full`, at one more than the least settled depth of its upstreams. The second lets it
change feeders without ending its own feeds. Depths that only go round a ring never settle ([bug 32](32-nodes-that-were-cut-off-together-stayed-ready.md)).

## Tests

`a_follower_is_ready_behind_a_ready_upstream_that_goes_on_by_repair`.

## Cost

Such a node ends the feeds that it had, so those followers move or repair too.

## Failed tries

None.

## Review

An independent review read the fix, and found no way round it.
