# 116. gRPC health was answered from before a pause

## How it showed

An independent tester of the clients found it on real processes, at `b8901cb`.
A node was paused for 6 s while the others rooted a block. As it resumed, `GetStatus` and `/readyz` said that it was not ready, and `Health/Check` said `SERVING`, five times of five.

## Cause

The health service kept a status, which changed only once the `NotReady` event had gone through a subscription. For the same reason it stayed `SERVING` while the packet thread was stuck.

## Fix

Nothing is kept. `Check` asks the node, as the HTTP probes do. `Watch` asks as it begins, after each event that may change the answer, and every 5 s.

## Tests

`a_health_check_that_waited_for_a_paused_node_is_not_answered_from_before_the_pause` fails without the fix.

## Cost

A check now takes some of the packet thread's time, so a listener lets through 500 a second without the token, where it was 1,000.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `7680d06`, attacked the fix, and found no fault.

The test has failed twice with a reset connection, in runs of the whole suite on a machine with a load of 150 to 200. The node's log showed nothing. Over 500 further runs under load passed, and the cause has not been found.
