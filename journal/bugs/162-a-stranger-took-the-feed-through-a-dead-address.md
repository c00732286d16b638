# 162. A stranger took a follower's feed through an upstream's dead address

## How it showed

Found by an independent tester of the fix of bug 102, on real processes, at `7c28a44`. The follower had `public_ip`, and a pinned upstream whose name had an IPv4 and an IPv6 address. The upstream listened only on the first.
A stranger copied what was sent to the dead address to the live one, and handed back the short replies. It had the feed for all of 30 s, in 4 of 4 runs when it was 60 ms ahead.
The follower got every block by repair, one or two slots late.

## Cause

Each address is a path, and a bound `Join` wins only on its own path. On the dead one the follower's own `Join` never arrives. The follower took the path that offered first, and never tried the others while that answered.

## Fix

While its feeder withholds, a follower that knows its address greets the feeder's other addresses too, with `Join`s that are good only from its own. It changes to the first of those paths that answers a later `Follow`.
It does so at once when the withholding begins, and then after pauses that grow by half.

A feeder counts as withholding only if the blocks come by another path, or from another node. So a stranger that also passed on the answers to repair still kept the feed.
The follower now also tries the other addresses if over a fifth of the blocks, and at least three, come mostly by the feeder's own repair. Ordinary loss does not cause that, since a feed is sized for it.

## What is left

A follower that does not know its address cannot tell the paths apart, which is [bug 102](102-a-faster-stranger-borrows-a-followers-join.md). A stranger that passes on four blocks in five keeps the path.

## Tests

- `a_stranger_at_an_upstreams_dead_address_does_not_keep_the_feed_of_a_follower`, which fails without the fix
- `a_follower_changes_between_two_live_paths_only_if_they_withhold_and_ever_more_rarely`

`a_stranger_at_an_upstreams_dead_address_does_not_keep_the_feed_by_passing_repairs_on` was expected to fail until the second part of the fix, which was not run on real processes.

The attack was rerun once on real processes. The follower counted 3 withheld feeds, and then had the feed at its own address.

## Cost

If an upstream with two live addresses itself withholds, the follower changes between them, 9 times in the test's two minutes. Each change ends the feed for a round trip or two.

## Failed tries

These were thought through, and not built. If every repaired block were cause to change paths, ordinary loss would interrupt the feeds of followers whose upstreams have two addresses.
If a bound `Join` took all the key's paths at the upstream, the follower's own requests would still go through the stranger.

## Review

An independent tester reran the case on real processes at `dc5bd0c`, attacked the first part of the fix, and found no new fault in it.
