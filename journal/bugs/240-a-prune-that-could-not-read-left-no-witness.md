# 240. A prune that could not read left no witness

## How it showed

An independent tester of the core found it on real processes, at `8100249`.
One node alone had completed a version. Its reads failed for 3 s while it rooted the other version and pruned its own. Nobody ever reported the equivocation, in 4 of 4 runs.

## Cause

A failed read counted as a damaged set, which has no witness, and the prune went on.

## Fix

If the last set gives no witness, the store checks the drive, reads again, and checks it once more. While `identity` cannot be read the prune fails, and is tried again. Every other part of the store tells a drive that is down from a bad sector in that way.

## Tests

`a_prune_whose_reads_fail_takes_no_block_without_its_witness` fails without the fix.

## Cost

A node whose drive cannot be read reports a disk fault at a prune. A set that fails two reads while `identity` can be read counts as damaged, and then a lower set is the witness, or none. Two were too few, which was [bug 301](301-a-prune-on-a-flaky-drive-left-no-witness.md).

## Failed tries

Waiting until the set can be read was weighed. One bad sector would then keep a disk from being freed.

## Review

An independent tester reran the case on real processes at `80af9fd9`, and attacked the fix. By reading, the tester found the changed tests as strict as before.
That review of the fixes of bugs 187, 189, 212, 229, 240 and 243 found bugs [258](258-lower-witnesses-took-many-syncs-and-the-last-inodes.md) and [259](259-a-stop-on-a-full-disk-lost-an-idle-version.md).

With 40% of reads failing during a prune, 29 of 40 blocks lost a lower witness, though none lost its highest. That is part of what is left of [bug 187](187-versions-whose-witnesses-were-far-apart-never-met.md#review).
