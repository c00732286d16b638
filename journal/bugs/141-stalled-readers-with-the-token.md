# 141. Stalled readers with the token grow a node's memory (open for several hundred)

## How it showed

An independent tester of the clients found it on real processes, at `b8901cb`.
One connection with the token left its `GetBlock` calls unread. The node went from 41 MB to 268 MB with 100 of them, and to 614 MB with 250.

## Cause

Each call held a run of 1 MiB, read another ahead, and had a frame waiting in the transport. [Bug 49](49-unread-answers-used-up-the-memory.md)'s fix counts only calls without the token.

## Fix

Only eight such calls on a listener read ahead. The others read one set at a time, when the transport wants it, and take the first place that comes free. None is refused or has to wait.
In the tester's trial 250 calls now take the node to 122 MB.

## What is left

Each unread call still holds a set in the transport, about 0.3 MB. Only refusing calls can bound that. Left to try: refuse those of the connections that have the most.

## Tests

`unread_blocks_of_a_client_with_the_token_do_not_use_up_the_memory` has only lost its mark. `unread_blocks_on_many_connections_with_the_token_do_not_use_up_the_memory` is expected to fail.

## Cost

A call without a place is slower, above all for an archived block, of which it asks for each set apart. Every archived block of more than one set takes one more request.

## Failed tries

These were not built. With one limit on all such calls, a stalled indexer would keep consensus from reading. Closing its connection, as is done to strangers, would break the promise that a client with the token is not cut off.

## Review

An independent tester attacked the fix on real processes at `49b922f`. Archived blocks were read exactly. Beside eight stalled readers, one of 4 MB took 1.7 s from S3, against 0.3 s before.
