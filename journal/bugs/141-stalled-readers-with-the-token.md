# 141. Stalled readers with the token grow a node's memory (open)

## How it showed

An independent tester of the clients found it on real processes, at `b8901cb`.
One connection with the token left its `GetBlock` calls unread. The node went from 41 MB to 268 MB with 100 of them, and to 614 MB with 250.

## Cause

Each call holds a run of 1 MiB, reads another ahead, and has a frame waiting in the transport. [Bug 49](49-unread-answers-used-up-the-memory.md)'s fix counts only calls without the token.

## Fix

None yet. Left to try: have a call that is not being read give up its runs and read them again later, which leaves only its frame, and bound the frames by refusing further calls on the connection that has the most.

## Tests

`unread_blocks_of_a_client_with_the_token_do_not_use_up_the_memory` is expected to fail.

## Cost

None.

## Failed tries

None was built. With one limit on all such calls, a stalled indexer would keep consensus from reading. Closing its connection, as is done to strangers, would break the promise that a client with the token is not cut off.
