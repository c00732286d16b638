# 256. A disk with no free byte was said to have recovered (open)

## How it showed

An independent tester of the fix of [bug 234](234-a-node-with-a-hung-disk-stays-ready.md) found it on real processes, at `80af9fd9`. It is older than that fix.
One of four nodes had 0 bytes free during a halt, and failed to store a block that was abandoned, or could not be fetched again. After 2 to 6 s it told `disk_recovered`, and its next `Publish` could not be stored. That happened in 4 runs of 4.

## Cause

Any save of the state ended a fault, and an idle disk was tried with such a save. But the state is overwritten in place, which needs no free space. The tests' model of a full disk refused those writes too.

## Fix

None. It is open. `a_disk_fault_lasts_while_only_writes_that_need_no_space_succeed` is expected to fail.

## Cost

None.

## Failed tries

Only a write that takes new space ended a fault, and an idle disk was tried with a scratch file as large as a set. In both of the tester's cases the fault then lasted.
But two things had relied on the old trial. Final blocks that were set aside were restored only once the fault had ended. And the old trial had stopped repair, and so ended the wait for a claim:
without that, `a_minority_that_has_filled_every_other_disk_makes_nobody_unready_by_its_tip_or_by_its_silence` failed. So shreds that came during a fault no longer prolonged that wait.

That made [bug 268](268-a-short-disk-fault-ended-the-wait-for-a-chain.md), which is worse, and it left [bug 269](269-a-set-that-took-no-space-ended-a-fault.md). It was undone. The two tests of its own mechanisms went with it:
one of the scratch file, and one of restoring blocks during a fault that lasts.
