# 104. Repair slept after a failover

## How it showed

`a_subtree_recovers_as_soon_as_its_top_has_failed_over` failed on 6 of 20 random streams. With `NET_SEED=18` the feed had moved 568 ms into the slot,
and the first request for the missed block left after 1,090 ms. F6 says that it leaves at once.

## Cause

A move of the feed makes the missed slots due, but nothing woke repair. It ran when some other event did.

## Fix

A move schedules a round of repair.

## Tests

`a_follower_repairs_as_soon_as_its_feed_has_moved_whenever_its_polls_come`, and the test above, which is unchanged.

## Cost

None.

## Failed tries

None.

## Review

An independent review took the fix out, and the test still failed, although the fix of bug 76 had widened the time that it looks at. The first, narrow check is back as
`a_follower_repairs_as_soon_as_its_feed_has_moved_if_no_poll_has_named_the_block`, which also fails without the fix.
