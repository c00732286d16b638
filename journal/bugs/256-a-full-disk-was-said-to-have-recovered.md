# 256. A disk with no free byte was said to have recovered

## How it showed

An independent tester of the fix of [bug 234](234-a-node-with-a-hung-disk-stays-ready.md) found it on real processes, at `80af9fd9`. It is older than that fix.
One of four nodes had 0 bytes free during a halt, and failed to store a block that was abandoned, or could not be fetched again. After 2 to 6 s it told `disk_recovered`, and its next `Publish` could not be stored. That happened in 4 runs of 4.

## Cause

Any save of the state ended a fault, and an idle disk was tried with such a save. But the state is overwritten in place, which needs no free space. The tests' model of a full disk refused those writes too.

## Fix

Only a write that takes new space ends a fault: a block that may not use the reserve, a proof, an epoch, or the new `Write::Trial`.
For a trial the store fills its reserve, writes and syncs a `scratch` file as large as a block of one set, removes it, and saves its state. It is made after 2 s without a failure.

Two things had relied on the old trial:

- Final blocks that were set aside were restored only once the fault had ended. It may take them to free the disk, so they now wait only 500 ms after a failure.
- Shreds that come during a fault no longer prolong the wait for a claim. Where every write failed, the old trial had stopped repair, and so ended that wait.

## Tests

- `a_disk_fault_lasts_while_only_writes_that_need_no_space_succeed` fails without the fix.
- `a_trial_fails_on_a_full_disk_that_still_saves_its_state_and_leaves_nothing_behind`
- `a_named_root_restores_the_blocks_that_are_set_aside_although_the_disk_stays_full`

On real processes, the fault lasted for all 25 s in both of the tester's cases. Disks that forks had filled were still freed by a root.

## What that left

The tester also saw the status come and go on full disks while repair kept fetching a block of 400 kB. After the fix that was seen once in two runs of 25 s: one node had no fault for 0.2 s, and stayed `Behind`.
It was traced later, and is [bug 269](269-a-set-that-took-no-space-ended-a-fault.md).

## Cost

In a halt, a fault ends up to 2.5 s after its cause. While it lasts, a call that waits for a write gets `UNAVAILABLE`, although the write may succeed. That was so already while blocks kept coming.
A disk with room for a small block but not for a large one can still tell of a fault and of its end by turns. `Write` has one more variant. No format changes.

## Failed tries

The first form let those shreds prolong a claim. `a_minority_that_has_filled_every_other_disk_makes_nobody_unready_by_its_tip_or_by_its_silence` then failed: the nodes were still `Behind` 20 s after a pause.

## Review

An independent tester attacked the fixes of bugs 255 to 259 on real processes at `2a76513`, and found the changed tests as strict as before. It found bugs 268 and 269.
