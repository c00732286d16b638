# 56. A forged cookie kept a follower from its pinned upstream

## How it showed

A stranger answered each `Hello` first, with a made-up cookie in the pinned key's name. The follower had no feed after a minute. The same kept a stalled member from its upstream.

## Cause

The first cookie used up the challenge, although a cookie proves nothing.

## Fix

A `Hello` stays open for 2 s, and every cookie in the expected name is returned. Cookies in other names cost a key agreement, so 4 are taken, and none if the key is pinned.

A stranger can then get a true cookie for its own address, have the follower tag it, and send that `Join` itself. So a cookie covers the challenge, and cannot be fetched ahead,
and only a `Join` of a later `Hello` moves a path. The stranger must outrun the follower's own datagrams. That it can still do so is bug 102.

## Tests

- `a_stranger_who_sees_the_greetings_does_not_keep_a_follower_from_its_pinned_upstream`
- `a_stranger_who_sees_the_greetings_does_not_keep_a_stalled_member_from_its_pinned_upstream`
- `a_stranger_that_borrows_a_followers_join_does_not_take_its_feed`

## Cost

Whoever has seen a `Hello` can draw one `Join`, to the greeted address, for each cookie that it sends in 2 s. A follower that moves just after its clock was set back
is admitted at the new address only when its old lease has ended, after up to 5 s.

## Failed tries

None.

## Review

An independent review read the fix for replays of a `Join` and of a cookie, and found nothing beyond bug 102.
