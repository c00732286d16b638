# 47. `forks`, `get` and `set-root` failed under a root that stood still

## How it showed

With about 34,400 blocks above the root, they failed with "decoded message length too large".

## Cause

The typed client kept the gRPC library's limit of 4 MiB on an answer.

## Fix

The client has no such limit. The .proto tells other clients to lift theirs.

## Tests

`the_forks_are_listed_however_long_the_root_has_stood_still`, in which a stand-in for a node lists 50,000 blocks.

## Cost

The client trusts its node with the size of an answer.

## Failed tries

None.

## Review

An independent review added a test with a real node that holds 36,000 forks:
`under_a_root_that_stands_still_the_forks_are_listed_and_unread_replays_are_bounded`.
