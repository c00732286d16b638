# 318. A prune on a slow and flaky drive lost witnesses

## How it showed

It was at first fixed only in part.

An independent tester of the fix of [bug 313](313-a-damaged-fork-stalled-its-prune.md) found it on real processes. With reads of 20 to 40 ms, of which 60 to 70% failed, 1 to 3 of 40 equivocations were never reported, in four runs (P4). That is [bug 301](301-a-prune-on-a-flaky-drive-left-no-witness.md) again.

## Cause

After half a second two tries counted as damage, even on a drive that failed at random.

## Fix

Checks of the drive, which are cheap beside a bad sector, take the place of the tries that are left out. If one fails, the prune waits. The tester wrote this. With it three runs lost none, and the two cases of bug 313 took 6.9 s and 0.3 s.

## What is left

A lower witness, or the one that stands in for a bad last set, can still be lost on such a drive. Only more tries would close that, and those are the stall of bug 313.

## Tests

`a_prune_on_a_slow_and_flaky_drive_takes_no_block_without_its_witness` fails without the fix. `a_prune_on_a_slow_and_flaky_drive_keeps_the_lower_witness` is expected to fail, and shows what is left.

## Cost

A damaged block on a drive that is slow and flaky waits longer for its prune. That was not measured.

## Failed tries

None.

## Outcome

Closed by [a witness of every set](../witnesses.md) (`6b106097`). The marked test was replaced by `a_damaged_fork_is_pruned_at_once_and_keeps_every_witness_although_the_drive_reads_nothing`, which passes.
