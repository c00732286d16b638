# 88. A lost fork kept restarted nodes from being ready

This bug is open in part. The fix of [bug 29](29-nodes-on-empty-disks-gave-up-the-chain.md) made it, and stays, since that bug was a wrong answer.

## How it showed

A hostile leader with 30% of the stake sent a block to one honest leader with 5%, which built on it. The fork lost, and the honest nodes all
restarted with their disks. The hostile one named the fork and never sent its first block. After 90 s they still said `Behind`.

## Cause

A chain whose leaders have over a third of the stake is awaited for ever. Only a node that had held the missing block knew that the fork had lost.
A node that has never been ready does not lead, so the root need never pass the fork.

## Fix

A leader that is ready without the chain no longer counts towards that third. The claim then times out like any other.

It is still awaited if the honest leaders are down or have lost their disks, and at a follower that does not name them as upstreams. The fork then
looks just like a true chain whose holder is silent. It ends once a root passes the missing block's slot.

## Tests

`a_lost_fork_that_one_honest_leader_built_on_does_not_hold_a_restarted_cluster_back_for_ever` passes.
`a_lost_fork_does_not_hold_a_restarted_cluster_back_after_its_honest_leader_has_lost_its_disk` is expected to fail. The follower's case was only read.

## Cost

A hostile leader can take its own stake out of a true chain's third, as it could by not leading.

## Failed tries

None.
