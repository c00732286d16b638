# 127. A short pause ended a client's connection

## How it showed

An independent tester of the clients found it on real processes, at `b8901cb`.
A client with the token had 25 calls whose deadlines passed while the node was paused for 0.3 s. The node then closed the connection with `too_many_resets`. That ended a subscription,
and a `Publish` whose slot was thereby spent.

## Cause

The HTTP/2 library takes more than 20 calls that are cancelled before it has accepted them for an attack.

## Fix

That limit is off. A stranger's socket is read 1 KiB at a turn ([bug 50](50-a-strangers-calls-stalled-consensus.md)), and the calls are accepted between turns, so they cannot pile up.

## Tests

`calls_that_are_given_up_while_the_node_is_paused_do_not_end_their_connection` fails without the fix.

## Cost

A stranger who cancels its calls at once keeps its connection, and waits in the listener's line like any other.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `7680d06`, attacked the fix, and found no fault.
