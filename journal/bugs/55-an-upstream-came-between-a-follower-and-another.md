# 55. An upstream came between a follower and an honest upstream

## How it showed

An unpinned upstream passed the follower's greetings on to another, and dropped the shreds: the follower had 0 of 20 blocks. A host that a pinned upstream greeted
passed that greeting on to the follower, which then had 1 of 20. An upstream with four addresses kept a stalled member from another by claiming its key.

## Cause

A key was one guest, at one address, for both roles. Whoever passed a greeting on, or only named the key in a cookie, moved that address or held it.

## Fix

A guest is now a key on a *path*: one for each address that a node greets, and one for each path by which it is greeted. The `Hello` names the path, and each path has its
own key and its own `sender`. A host that passes a greeting on adds a path, and touches no other. So the rules on who may claim a key, the standings and the turns
have gone, and upstreams and stand-ins share one `Greeter`. A silent upstream is the guest on its paths that first makes an offer. A key has one feed, on the path that last asked.

## Tests

- `an_upstream_that_passes_greetings_on_to_another_does_not_shut_that_one_out`
- `a_host_that_a_pinned_upstream_greets_does_not_come_between_that_upstream_and_its_follower`
- `an_upstream_with_several_addresses_does_not_keep_a_stalled_member_from_another`

`a_stranger_that_is_greeted_cannot_claim_the_key_of_a_follower` asserted that such a stranger gets no `Join`. It now gets one, on a path of its own. The test checks instead,
every 10 ms, that the follower keeps its address and its feed, and that the stranger is sent nothing but the requests that any stand-in gets.

## Cost

The wire format of greetings and of guests' packets changes, so followers and upstreams must be upgraded together. A greeting grows from 59 bytes to 139, with the signature of bug 98.
One key can be 64 guests. An upstream that is named twice is asked twice.

## Failed tries

None. Binding the greeted address into the `Join` was considered and left, since a node behind a NAT does not know by which address it is greeted.

## Review

An independent review read the paths for a way to move or use up another's, and found none. It checked the changed test, which asserts what the refused `Join` stood for, and more often.
It read the changes to the fuzz rig, the leech and the audit's second implementation: they follow the format, and drop no check. The trial of an upstream that poses as another held.
