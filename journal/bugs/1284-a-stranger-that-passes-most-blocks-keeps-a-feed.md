# Bug 1284: a stranger that passes most blocks keeps a feed (open)

- **Found by:** the author of the fix of [162](162-a-stranger-took-the-feed-through-a-dead-address.md), of which this is the rest.
- **How it shows:** A stranger who sees what is sent to a dead address of an upstream can keep a follower's feed, if it passes on four blocks in five.
- **Cause:** See that page.
- **Fix and test:** None yet.
