# 250. A loser stayed on disk behind a root whose save had failed

## How it showed

An independent check of the promises found it on real processes, at `8100249`, in the trial `failing_disk`. A node kept the file of a skipped slot through four restarts. No answer was wrong.

## Cause

The root's save was written, and its sync failed, so the store went on with the old root. It then wrote a late block between the two without saving that slot as unsettled. After a kill the start found the new root, and never looked at that file.

## Fix

The store remembers the root of a save that has failed, until one succeeds. Before it writes to a slot up to that, it saves the state.

## Tests

`no_set_is_left_behind_a_root_whose_save_has_failed_and_is_found_by_a_restart` fails without the fix.

## Cost

While the state cannot be saved, nothing is stored in those slots. Files that earlier builds have left stay.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `0a00b62`, and found the changed tests as strict as before. It attacked the fix, and found no fault.
