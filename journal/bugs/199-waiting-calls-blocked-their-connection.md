# 199. Calls that waited blocked every other call of their connection

## How it showed

An independent tester of the core found it on real processes, at `d1fd3b9`.
A client had 256 `AwaitBlock` calls open. Its `SetRoot`, which would have ended them, got no answer, and not the `RESOURCE_EXHAUSTED` that was promised.

## Cause

The limit was HTTP/2's, so the client held the call back, and the node never saw it.

## Fix

The node itself refuses a connection's 257th call that waits for blocks or events, and HTTP/2 allows 16 more calls than that. The tester's trial now gets its answer.

## Tests

`calls_that_wait_do_not_hold_up_the_other_calls_of_their_connection` fails without the fix.

## Cost

None.

## Failed tries

Refusing every call beyond 256, as the .proto had it, was not built. A client that makes a thousand short calls at once has them all answered today, and would have had most refused. The .proto now says that those wait.

## Review

An independent tester attacked the fix on real processes at `49b922f`, and found bug 204.
