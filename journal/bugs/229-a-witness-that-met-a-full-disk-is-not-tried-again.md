# 229. A witness that met a full disk is not tried again

## How it showed

In a halted chain, disks were full for 4 s while a block stood unfinished. The nodes were killed 26 s later, and a second version then completed with no proof.
Found by an independent tester of the fix of bug 189, on real processes.

## Cause

The store lets an idle slot's witness wait in memory on a full disk, and reports no failure. It tries again only at a root, a prune or another witness, and a halted chain has none.

## Fix

None: there was no time to try one. Reporting the failure, as for any other error, may be enough.

## Tests

`lower_witnesses_are_written_once_there_is_room_although_the_chain_has_halted` is expected to fail.

## Cost

None.

## Failed tries

None.
