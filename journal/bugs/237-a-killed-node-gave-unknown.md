# 237. The Rust client said `UNKNOWN` when its node was killed

## How it showed

An independent tester of the clients found it on real processes, at `8100249`.
Every call that was open at a kill failed with `UNKNOWN`, where `UNAVAILABLE` is promised. `kestrel get --wait 15` gave up at once in 18 of 18 runs, though its block came 4 s later.

## Cause

The transport has no better code for a broken connection, and the client passed it on.

## Fix

`client/connection.rs` turns the transport's `UNKNOWN` and `CANCELLED` into `UNAVAILABLE`. The node's own answers do not pass through it. Such a failure has no `kestrel-no-block`, so the block may exist.

## Tests

`the_open_calls_of_a_node_that_is_killed_end_as_unavailable` fails without the fix.

## Cost

One allocation for each call. Stubs that are made from `Client::channel` still get the transport's codes.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `80af9fd`, attacked the fix, and found no fault. It found the changed tests as strict as before.
