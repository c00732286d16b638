# 425. If slots follow consensus, a restarted node's first fetch waited 1.3 s

## How it showed

It was among the known issues, with a marked test. A restarted transport was asked for a block that its peers had long had.

## Cause

A named block is left to the trees for as long as they may bring it. No clock dates a slot that follows consensus, so a new process took any slot for a new one.

## Fix

If the process has opened no earlier slot of the lane, nor any slot over 4 s ago, and no tree has brought anything of the slot, it asks for the tail of a block that its client fetches or awaits.
Peers give a tail only once their own trees have been silent for 400 ms. When it comes, the block is fetched.

A full node's first replayed heights still waited, since its peers' tips count only once they are `repair_delay_ms` old. The first tip that a process hears now counts at once, since the broadcasts up to there have passed it by.
If that answer is lost, or comes from a peer that is behind too, the node waits for the next, or for the trees as before.

## Tests

`a_restarted_node_fetches_an_old_block_at_once_if_slots_follow_consensus` was expected to fail, and passes. `a_restarted_node_fetches_an_old_block_at_once_whichever_slot_it_has_just_opened` is new.
`the_first_heights_after_a_start_do_not_wait_for_the_trees` is for full nodes.

## Cost

A few small requests for such a block, and a round trip more than on the clock. A peer that gives the tail too early causes a needless repair.
So does a false first tip, for the blocks that the client names in the next 1.4 s or so.

## Failed tries

The first build also did this for final blocks, and asked for headers in an open slot. Six tests failed: a tail is the whole of a small block, so a node took blocks that it meant only to trace.
The second build also asked in the first slot of a lagging lane, which failed the test of bug 846.

A rule that a process without openings fetches at once would pass the first test, but an engine opens its present slot before it fetches.
