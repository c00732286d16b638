# 102. A stranger that outruns a follower can borrow its `Join`

## How it showed

This bug is open. It was found while fixing bug 56. A stranger that sees a `Hello` sends it on from its own address, and hands the follower the cookie that it gets. It copies the
follower's `Join`, and sends that on too. If its copy reaches the upstream before the follower's own `Join`, the path leads to the stranger. In the test the follower has no feed.
By reading, a slower stranger wins when the follower's own greeting is lost, and keeps the path for as long as it passes the offers on.

## Cause

To both ends such a stranger looks like a NAT. The follower does not know by which address the upstream sees it, and the upstream sees two addresses that each return a good cookie
with a good tag.

## Fix

None yet. The fix of bug 56 makes the stranger win a race, where it had only to answer. What is left to try is a setting for the follower's public address, which the `Join` would cover.

## Tests

`a_stranger_that_borrows_a_followers_join_and_outruns_it_does_not_take_its_feed` is expected to fail.

## Cost

None.

## Failed tries

Two designs were thought through, and not built. If each address were a guest of its own, a stranger with 64 ports would take all the paths of a key. If a later `Join` could take
a path that has not yet echoed, a slow stranger would win too.

## Review

An independent review looked for a fix, and built none. The upstream could take a `Join` with another address's cookie as a sign of borrowing, but the stranger can send it the same sign.
The follower could avoid the addresses that have failed it, if the cookie named them, but a stranger can have many.
