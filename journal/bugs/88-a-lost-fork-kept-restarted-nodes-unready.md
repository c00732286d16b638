# 88. A lost fork kept restarted nodes from being ready

The fix of [bug 29](29-nodes-on-empty-disks-gave-up-the-chain.md) made this bug.

## How it showed

A hostile leader with 30% of the stake sent a block to one honest leader with 5%, which built on it. The fork lost, and the honest nodes all
restarted with their disks. The hostile one named the fork and never sent its first block. After 90 s they still said `Behind`.

## Cause

A chain whose leaders have over a third of the stake is awaited for ever. Only a node that had held the missing block knew that the fork had lost.
A node that has never been ready does not lead, so the root need never pass the fork.

## Fix

A leader that is ready without the chain no longer counts towards that third. The claim then times out like any other.

If the honest leaders are down or have lost their disks, the fork looks just like a true chain whose holder is silent, and whose other holders were restored from
backups. No node can tell, but consensus can. So a claim also times out once the client has named a root after the lacking block's slot, which a client does
whenever it connects. The same holds at a follower.

## Tests

`a_lost_fork_that_one_honest_leader_built_on_does_not_hold_a_restarted_cluster_back_for_ever`,
`a_lost_fork_does_not_hold_a_restarted_cluster_back_after_its_honest_leader_has_lost_its_disk` and `a_follower_that_is_given_the_root_does_not_await_a_lost_fork_for_ever`.
In the first two the clients now name the root again after the restart. Without that call, being ready would be bug 29 for nodes on backups. The second fails without the fix even with the call.

## Cost

A hostile leader can take its own stake out of a true chain's third, as it could by not leading. A follower that has not restarted, and was last given a root before the fork, needs that root named again, or a later one.

## Failed tries

None.

## Review

An independent review checked the changed tests, and the audit's `a_quarter_of_the_stake`, which gained the same call. The guide asked for that call before, and P50 presumes it. But nodes that were only cut off get no such call, and
awaited the fork for ever. A member that has been ready has lost nothing, so it now gives a proven claim only the timed wait, and still needs two thirds to be informed:
`a_lost_fork_does_not_hold_back_nodes_that_were_only_cut_off_and_are_given_no_new_root`.
