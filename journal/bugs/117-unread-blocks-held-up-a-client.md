# 117. Three unread blocks held up every call of a Rust client

## How it showed

An independent tester of the clients found it on real processes, at `b8901cb`.
A program opened three blocks of 8 MB on one `Client`, and had yet to read them. `set_root` on a clone never answered. With four, the fourth never opened.

## Cause

The client kept HTTP/2 windows of 2 MiB for a stream and 5 MiB for the connection. Three unread streams took all of the latter.

## Fix

The connection's window is the largest that HTTP/2 allows, which is four times what the 256 streams of a connection can take.

## Tests

`blocks_that_a_client_has_yet_to_read_hold_up_none_of_its_other_calls` hangs without the fix.

## Cost

A client holds up to 2 MiB for each stream that it leaves unread, where it held 5 MiB in all.

## Failed tries

None.

## Review

An independent tester read the fix at `7680d06`, and found no fault. It did not run it.
