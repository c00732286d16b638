# 230. A stop waited for a hung disk

## How it showed

With a hung disk and an unfinished version, SIGTERM had not ended a node after 40 s. It used to take 0.03 s.
Found by an independent tester of the fix of bug 189, on real processes.

## Cause

The fix of [bug 189](189-a-restart-forgot-an-unfinished-version.md) wrote witnesses at a stop, and a stop waits for its writes.

## Fix

That part was first undone, with `Protocol::prepare_to_stop`. A stop now writes the witnesses again, but in a thread for which it waits only a second. It writes nothing for a version whose witness an idle second has saved already.
A stop still waits for any other write that is under way, as it always has.

## Tests

In the node: `a_stop_with_an_unfinished_version_ends_although_the_disk_hangs`. In `unproved_versions.rs`: `a_stop_does_not_write_the_witness_of_an_idle_version_again`.
On real processes whose syncs hang, SIGTERM took 1.04 s half a second after the latest set, and 0.02 s three seconds later. Without the write at a stop both took 0.01 s.

## Cost

On a hung disk, a stop takes a second more if a witness is only in memory. If the kernel does not let a thread out of that write, the process cannot end before the disk answers.
That holds for any write, such as the one that an open slot would have made within 1.5 s. It was not tried: the tests make the disk hang outside the kernel.

## Failed tries

None.

## Review

An independent tester ran the first case again at `27ecf93`, and it passed. That was before the bounded write.
