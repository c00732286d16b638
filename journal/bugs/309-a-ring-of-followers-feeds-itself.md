# 309. A ring of followers feeds itself

## How it showed

A try at [bug 292](292-stalled-followers-stayed-ready-longer-in-each-tier.md) moved some timers, and seed 160 of `random_networks_of_followers_recover_from_random_faults` then failed.
Three followers took their feeds from each other in a halted chain, and counted their depths up to 16 again and again. The next block came by repair, half a second late. The bug is older than that try.

## Cause

A follower avoids an upstream that has ended its feed for 30 s, and prefers any other that offers one. It never takes the feed of a node that it feeds, but it cannot see a longer ring.
If all three avoid their validator, each goes back to it only until the next one offers a depth.

## Fix

A working feed is left only for an upstream whose depth is below the follower's own. No such move can close a ring, even if several are made at once.

## Tests

`a_ring_of_three_followers_is_fed_again_soon_after_their_validator_has_restarted` fails without the fix.

## Cost

A follower stays with a restarted upstream that feeds it.

## Failed tries

None.
