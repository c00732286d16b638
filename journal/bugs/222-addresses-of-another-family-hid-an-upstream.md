# 222. Addresses of another family hid an upstream

## How it showed

An independent tester suspected it from reading, and a test showed it.
A follower on IPv4 never reached an upstream whose name began with four IPv6 addresses (P100).

## Cause

Only the first four addresses are greeted, whether or not the socket can reach them.

## Fix

The addresses that the socket cannot reach go last.

## Tests

`addresses_that_the_socket_cannot_reach_do_not_crowd_out_one_that_it_can` fails without the fix.

## Cost

None. Still only four addresses of a name are greeted.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `f97f98a`, found no new fault in it, and found the changed tests as strict.
