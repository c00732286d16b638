# 289. Followers with slow clocks kept each other ready

## How it showed

An independent tester found it on real processes, at `591456a`. It is older. Two ready followers each named a validator and each other. Their clocks were set back by 8 to 20 s, or drifted that far.
Both said ready for good, that far behind the final chain, and so did a follower with a right clock below them. Their clients named no roots.

## Cause

Since [bug 28](28-followers-kept-each-other-ready.md), a voucher outweighs a nearer upstream that is ahead as long as the follower's next block is not overdue. That goes by the follower's own clock,
and by a slow clock each block comes on time. The other follower was just as late, so it vouched.

## Fix

An upstream may name a block that the follower lacks, and whose slot will not be live within 1 s. Then it lies, or the clock is slow. For the next 7 s the follower acts as in a halt: it surveys,
and believes a deeper voucher only if that one's depth has settled. The depths of two that have only each other never settle. A step of its clock starts those 7 s too.

## Tests

These fail without the fix:

- `followers_with_slow_clocks_do_not_keep_each_other_ready`, for steps of 1 to 20 s. The followers must also be ready again once their clocks are right.
- `followers_whose_clocks_drift_slow_do_not_keep_each_other_ready`

`followers_with_an_honest_way_are_ready_beside_an_upstream_that_names_a_future_tip` guards against a liar, in a running chain and in a halted one.

Both cases were run again on real processes. All three followers now stop being ready.

## Cost

An upstream that names a tip of the future can now do in a running chain what it could do in a halt. Followers whose only ways to the validators lead through that liar are not ready, even if they
name each other. They cannot tell it from an honest upstream and a slow clock. A follower whose honest upstream is lied to as well can be unready for a few surveys when the lie begins.

That takes no liar. A validator whose clock is 3 s fast or more names such tips too, and a pair that names only it and each other is `Behind` for as long as that lasts.
Followers that had an honest way as well were unready for much of that time, and not just for a few surveys, until [bug 316](316-a-fast-upstream-kept-followers-unready.md) was fixed.

## Failed tries

A margin of 3 s, the length of a survey, was too wide. With clocks 3.9 s slow, a follower was ready without a block that was 4.8 s old.

Waiting for a poll to show the slow clock after a step left followers ready for up to 7.6 s, on 7 of 24 seeds.

## Review

An independent tester attacked the fixes of bugs 289 and 292 on real processes, at `ac9edcc`: about 20 steps of 6 to 10 s with up to 35% loss, and 12 rounds of disk faults. In those, no follower was ready more than 4.5 s behind.
With wrong clocks the tester found [bug 316](316-a-fast-upstream-kept-followers-unready.md), which the fix of 289 caused, and [bug 317](317-a-slightly-slow-clock-hides-a-stall.md), which is what is left of 289.
