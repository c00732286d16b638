# 35. Four versions of an old slot kept the true one out

## How it showed

A validator with 1% of the stake signed four more versions of a slot that it had led, and gave them as its tip to a node that was
catching up. The node stored them, and was still `Behind` 300 s after the attacker had left and the node had restarted.

## Cause

A node fetches at most four versions of a slot, or of one set, unless its client asks. The limit was meant for peers' hints, but held for
the parent of a held block too.

## Fix

The parent of a held block is fetched however many versions of its slot the node has, finished or not. Each request records why it is
made (`Need` in `repair/requests.rs`), so the shreds that answer it are let in as well. Since bug 83, most peers must have named its chain.

## Tests

In `stalled_repair.rs`: `a_former_leader_cannot_keep_a_node_from_catching_up_with_four_more_versions_of_an_old_slot` and
`four_unfinished_versions_of_a_slot_do_not_keep_out_the_parent_of_a_held_block`.

## Cost

A leader can make a node store more. Each version that the node holds may bring a chain of further versions of that leader's earlier
slots above the root, so `k` such slots may cost about `2k²` blocks instead of `4k`, until the root passes them.

## Failed tries

None.

## Review

An independent review showed the cost above with a test: 312 blocks for 12 slots. That breaks the threat model's bound, and was [bug 83](83-chained-versions-multiply.md).
By reading, it found no other way to keep out the parent of a held block.
