# 28. Followers kept each other ready

## How it showed

Two followers named a validator and each other, and lacked an epoch. The validator was 145 blocks ahead, and both said ready.

## Cause

One upstream that vouched outweighed any that were ahead.

## Fix

An upstream's vouching does not count against one of a lower depth that is ahead. That one may lie, so the vouching does count at
the survey's end if the follower's next block is not overdue. A follower also awaits its upstreams' claims, as in
[bug 29](29-nodes-on-empty-disks-gave-up-the-chain.md).

## Tests

`followers_that_have_fallen_behind_together_do_not_keep_each_other_ready` and
`a_follower_is_ready_beside_a_nearer_upstream_that_makes_up_its_tip`.

## Cost

While no blocks are made, an upstream that lies about its tip keeps a follower from being ready if all the honest ones are deeper.
The follower cannot tell that from this bug.

## Failed tries

None. Counting the upstreams on each side was not tried, since three followers would outvote their validator.
