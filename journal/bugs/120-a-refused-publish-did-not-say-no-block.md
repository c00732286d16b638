# 120. A refused `Publish` did not always say that it had made no block

## How it showed

An independent tester of the clients found it on real processes, at `b8901cb`.
`kestrel-no-block` was missing after a stream that ended without `finish`, a malformed message and a missing token. For a block that was too large it was missing in two tries of six.
The client was so told to look for a block that could not exist.

## Cause

Only the node's own errors were marked, and only if they were noticed before `finish` was passed on.

## Fix

All that comes before `finish` is one function, and each of its errors is marked. So are the refusals in front of the service, and a block that is too large, whenever that is noticed.

## Tests

`a_publish_that_is_refused_before_its_finish_says_that_it_has_made_no_block` fails without the fix.

## Cost

None.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `7680d06`, attacked the fix, and found no fault.
