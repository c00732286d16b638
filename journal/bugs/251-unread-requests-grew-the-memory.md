# 251. A trusted client's unread requests grew the memory

## How it showed

An independent tester of the fixes of the clients and tools found it on real processes, at `80af9fd`.
The first fix of [bug 244](244-small-messages-ended-a-connection.md) made it. One `Publish` in frames of one byte took a node to 232 MB, and one connection of reflection calls whose answers were not read to 864 MB. It took the token, and an odd client.

## Cause

That fix raised the connection's window to 2 GiB. The transport's bound on waiting frames rose with it, and each such frame keeps a read buffer alive.

## Fix

The window is 32 MiB, which lets 65,000 small frames wait. Reflection is the one service that stops reading for as long as its client likes, so its requests are copied out as they come, as those of strangers are.

## Tests

`unread_requests_of_a_trusted_client_do_not_use_up_the_memory` fails without the fix.

## Cost

A connection still ends if more frames than that wait, as with a megabyte in messages of under 8 bytes while the node is paused. A reflection call may send only 64 kB.
A client with the token can still take memory on purpose, as it always could ([bug 141](141-stalled-readers-with-the-token.md)).

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `0a00b62`, and found the changed tests as strict as before. It attacked the fix, and found bug 264.
