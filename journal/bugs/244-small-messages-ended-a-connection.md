# 244. Small messages ended a trusted client's connection

## How it showed

An independent tester of the clients found it on real processes, at `8100249`.
A `Publish` in messages of 100 bytes failed, with every other call of its connection, if the node was paused for 1.5 s, or with a fast client and no fault at all.
So did a connection on which some thousands of calls were given up during a pause.

## Cause

The HTTP/2 library charges each small frame that waits up to 256 bytes against half of the connection's window, which was 1 MiB. Beyond that it ends the connection.

## Fix

The connection's window is 32 MiB. Each call still has one of 1 MiB, and the frames of a caller without the token are taken from the connection as they come.

## Tests

`a_block_in_thousands_of_small_messages_does_not_end_its_connection` fails without the fix.

## Cost

A client with the token can have 32 MiB waiting on a connection, where it was 1 MiB. Beyond 65,000 small frames that wait, the connection still ends.

## Failed tries

The largest window that HTTP/2 allows made [bug 251](251-unread-requests-grew-the-memory.md).

## Review

An independent tester reran the case on real processes at `80af9fd`, attacked the fix, and found bug 251. It found the changed tests as strict as before.
