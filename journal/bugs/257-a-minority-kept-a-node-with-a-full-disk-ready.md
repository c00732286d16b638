# 257. Under a third of the stake kept a node with a full disk ready

It was at first fixed only in part.

## How it showed

An independent tester of the fix of [bug 234](234-a-node-with-a-hung-disk-stays-ready.md) found it on real processes, at `80af9fd9`. Two of seven equal nodes could not store a final block.

- Two of its five voters named the tip before it. The two with full disks heard three holders ahead, and said ready for all 25 s, in 2 runs of 2.
- Three holders were cut off, and the two went `Behind`. Then a block of 100 bytes was led on the old tip. They stored it, and were ready 4 s later without the final block, in 3 runs of 3.

## Cause

A node stayed ready if over half of the stake was level with it. But a final block may have just over a third of honest holders, so half proves nothing.
And a failure was forgotten once the tip had passed its slot, on whichever fork.

## Fix

Two thirds of the stake must be level (D4). That holds however much stake vouches. Under a third cannot hold a node back by its tips or by its silence.

## Tests

These fail without the fix:

- `a_minority_that_denies_a_final_block_does_not_keep_nodes_ready_that_cannot_store_it`
- `a_node_that_cannot_store_a_final_block_is_not_ready_although_most_stake_vouches_for_it`
- `nodes_that_their_full_disks_hold_back_take_a_root_and_are_ready_once_there_is_room`

On real processes, the two nodes were `Behind` within 3.5 s in the first case. In the second they now stayed `Behind` for all 20 s, since repair went on failing to store the final block.
They were ready within 1 s once they had room and the cut had ended.

## Cost

A node whose disk fails is `Behind` once over a third of the stake is ahead, silent or uninformed, where that took half. So if over a third has a fork that the others have no room for, those are `Behind`.
They still take a root, and go on leading, but a consensus that waits for ready nodes then needs room made. Above 32 validators the share is estimated, so such a node can come and go while nearly a third is silent. No format changes.

## What is left

If the disk fault ends, and the node is not given the final block again, a block of a later slot on another fork makes it ready. It then knows no more than a node that missed the block in a cut, and a named root shows the gap.
`a_node_that_failed_to_store_a_final_block_is_not_made_ready_by_a_later_fork` shows that, and is expected to fail.

## Failed tries

The failure was made to count until the root had passed its slot, or a block of that very slot was connected. The marked test then passed.
But `a_node_that_failed_to_store_a_block_is_behind_with_no_peer_ahead_until_it_holds_a_later_one` failed: nodes with sound disks stayed `Behind` on a chain that had gone on.
One block that is withheld after a short fault would do that for as long as over a third is down and no root is named. The node cannot tell the two cases apart, so that was undone.

## Review

An independent tester attacked the fixes of bugs 255 to 259 on real processes at `2a76513`, and found the changed tests as strict as before. It found bugs 268 and 269.

## Outcome

Closed by [ready and current](../ready-and-current.md) (`bdfdbdbe`), which gave "ready" a narrower meaning. The marked test was replaced by `a_node_that_failed_to_store_a_final_block_is_not_made_current_by_a_later_fork`, which passes.
