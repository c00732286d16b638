# 229. A witness that met a full disk is not tried again

## How it showed

In a halted chain, disks were full for 4 s while a block stood unfinished. The nodes were killed 26 s later, and a second version then completed with no proof.
Found by an independent tester of the fix of bug 189, on real processes.

## Cause

The store lets an idle slot's witness wait in memory on a full disk, and reports no failure. It tries again only at a root, a prune or another witness, and a halted chain has none.

## Fix

The node's write thread tries again every second while no write is queued, and the store does so after it has taken a block. Neither touches the disk unless a witness waits.
That serves every witness that waits: those that found the spare pages used up too, and those that met a failing or absent disk.

## Tests

In the store: `lower_witnesses_are_written_once_there_is_room_although_the_chain_has_halted`, which was expected to fail and is otherwise unchanged.
In the node, where no other write comes at all: `a_witness_that_met_a_full_disk_is_written_although_nothing_else_is`.
On real processes, a disk was full for 4 s and the node was killed 4 s later. It had no proof before the fix, and has one now.

## Cost

An idle write thread wakes once a second. While a witness waits, a full disk gets one more failing write a second. If that disk then hangs, a stop waits for the try, as for any write that is under way.
A kill while the disk is still full, or within a second after, loses the witness as before ([bug 86](86-a-witness-gives-way-to-later-ones.md)).

## Failed tries

Reporting the failure was weighed, and not built. Nothing in the protocol repeats such a write, and one page that nobody waits for would have raised a disk fault.

## Review

An independent tester reran the case on real processes at `80af9fd9`, and attacked the fix. By reading, the tester found the changed tests as strict as before.
That review of the fixes of bugs 187, 189, 212, 229, 240 and 243 found bugs [258](258-lower-witnesses-took-many-syncs-and-the-last-inodes.md) and [259](259-a-stop-on-a-full-disk-lost-an-idle-version.md).
