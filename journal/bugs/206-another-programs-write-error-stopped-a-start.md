# 206. Another program's write error stopped a start

## How it showed

An independent tester of the fix of bug 186 found it on real processes, at `49b922f`.
A write of another program had failed on the same ext4. The node's next start ended with that error, and the one after it worked. That fix had caused it.

## Cause

Linux's `syncfs` reports, once, any failed write since the mount.

## Fix

The node logs the error, and syncs again. Only a second failure stops it. In the tester's trial it now starts.

## Tests

`only_a_sync_that_fails_twice_stops_a_start` tests the rule. A real failed write needs a loop device, which the tests do not use.

## Cost

If the write that failed was that of a copy of the folder, the node only warns, and the damage shows later, as any other does.

## Failed tries

None.

## Review

An independent tester ran the first case again at `6250f91`, and it passed.
