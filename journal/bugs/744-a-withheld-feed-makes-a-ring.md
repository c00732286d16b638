# 744. A withheld feed makes a ring

## How it showed

The audit of the documents found it among the limits.

## Cause

A follower whose feed is withheld may move to a deeper upstream. An offer has only a depth, so the follower cannot see that this upstream's feed comes through itself.

## Fix

A follower sends a `Trace` to each upstream that is deep enough to be below it, and followers pass traces up their feeds. An upstream whose trace comes back is not chosen.
Standbys are traced all the time, so a failover waits for nothing. Two followers that move at once can still close a ring for a moment. Its depths then grow, the feeders are traced, and their feeds are given up.

## Tests

`a_follower_whose_feed_is_withheld_takes_none_from_below_itself` was expected to fail, and passes.

## Cost

A new message of 18 bytes, two to ten times a second for each such upstream, over at most 16 hops. A node of `f09f8360` counts it as refused and passes nothing on, so a ring through one can still form.

## Failed tries

These were thought through, and not built. An `Offer` cannot list the path, since older followers refuse a longer one.
A follower could offer no depth for a while and see which upstreams lose theirs, but those would then look for feeds below themselves.
