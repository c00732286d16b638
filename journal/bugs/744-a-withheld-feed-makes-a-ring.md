# 744. A withheld feed makes a ring

## How it showed

The audit of the documents found it among the limits.

## Cause

A follower whose feed is withheld may move to a deeper upstream. An offer has only a depth, so the follower cannot see that this upstream's feed comes through itself.

## Fix

None yet, and none was tried. The fix of [bug 309](309-a-ring-of-followers-feeds-itself.md) covers only moves away from a working feed.

## Tests

`a_follower_whose_feed_is_withheld_takes_none_from_below_itself` is expected to fail.

## Cost

None.
