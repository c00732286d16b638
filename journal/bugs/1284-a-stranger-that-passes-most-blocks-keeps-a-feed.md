# Bug 1284: a stranger that passed most blocks kept a feed

- **Found by** the author of the fix of [162](162-a-stranger-took-the-feed-through-a-dead-address.md), of which this is the rest.
- **Seen:** A stranger at an upstream's dead address kept a follower's feed, if it passed on four blocks in five.
- **Cause:** Each block that the feed brought took away some of the doubt of its path.
- **Fix:** That rule is removed. The follower tries the other addresses once any three blocks of one feed have come mostly by repair.
- **Test:** `a_stranger_at_an_upstreams_dead_address_does_not_keep_the_feed_by_passing_most_of_it_on`, seen to fail without the fix. It was not run on real processes.
- **Cost:** If an upstream has two live addresses, every third such block makes the follower change between them, which ends the feed for a round trip or two.
