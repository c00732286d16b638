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

When a halt begins, an upstream that lies about its tip can keep a follower from being ready for several surveys, if all the honest ones are deeper.

## Failed tries

None. Counting the upstreams on each side was not tried, since three followers would outvote their validator.

## Review

An independent review showed that such a liar kept a follower, and those below it, unready for the whole of a halt, which breaks the promise that a
minority cannot. The two cases differ in whether the vouching upstream has a way of its own to a validator that agrees. So a follower in this
position now counts the depth that it offers from those that vouch, and believes one whose depth has settled. In a ring none settles. The test is
`followers_are_ready_during_a_halt_beside_a_nearer_upstream_that_makes_up_its_tip`.

A second review read the whole rule, with staggered surveys, followers without a tip, and lost offers in mind, and did not break it. It added rings of up to five followers under 15% loss, in which only every second one
names a validator: `no_ring_of_followers_that_have_fallen_behind_is_ever_ready_again`. By reading, a hostile upstream that claims a depth of 0 and vouches still outweighs an honest one that is ahead, if the
follower can take none of that one's blocks and is given no later root. That is the trust in upstreams that F6 states.
