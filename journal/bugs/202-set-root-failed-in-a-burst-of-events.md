# 202. `kestrel set-root` failed for a block that was then rooted

## How it showed

An independent tester of the clients found it on real processes, at `d1fd3b9`.
A node lacked only the first of 4,300 blocks. When that came, the command exited with 1, since its subscription had been cut off.

## Cause

So many blocks connecting at once put every subscriber 4,096 events behind. The API says to subscribe again then, and the command did not.

## Fix

It subscribes again from its block's slot. The tester's trial passed when it was run again, but no subscriber was cut off in that run.

## Tests

`set_root_sees_its_block_rooted_although_thousands_connect_at_once` fails without the fix.

## Cost

None. Such a burst still counts as slow subscribers in the metrics.

## Failed tries

None.

## Review

An independent tester reran the original case on real processes, with 9,000 blocks. It failed before the fix, and held at `7360ec3`. The changed tests are as strict as before.
