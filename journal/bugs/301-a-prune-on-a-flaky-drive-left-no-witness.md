# 301. A prune on a flaky drive left no witness

## How it showed

One node alone had completed a version of 40 slots. It pruned them while 70% of its reads failed at random, although the data was sound. Five left no witness, and their second versions were never reported.
Found by an independent tester of the core, on real processes at `591456af`.

## Cause

The fix of [bug 240](240-a-prune-that-could-not-read-left-no-witness.md) took a set for damaged after two failed reads, if `identity` could be read after each. A flaky drive does that by chance,
and a prune is tried again until it ends one way or the other.

## Fix

A prune takes data for damaged only after sixteen failed tries, each followed by a check of the drive that passes. A check that fails makes the prune wait, as before. A bad sector still gives way.
One function does that for the manifest, the last set, the sets that stand in for it, and the lower witnesses. No format changes.

If a share `p` of the reads fail at random, a try at a small set fails and its check passes with a chance of about `p × (1 − p³)`, which is under a half. So by calculation about one such block in 100,000 loses its witness, at the worst `p`.

## What is left

No count of tries tells every flaky drive from a bad sector. A set that fails all sixteen while `identity` can be read counts as damaged, and a block with no other set then leaves no witness.
That is part of [bug 187](187-versions-whose-witnesses-were-far-apart-never-met.md#what-is-left), and `a_witness_survives_a_bad_sector_in_the_only_set` is expected to fail.

## Tests

In the store's `witnesses.rs`, `a_prune_on_a_flaky_drive_takes_no_block_without_its_witness`, `a_prune_on_a_flaky_drive_keeps_the_highest_witness_and_the_lower_one`
and `a_prune_on_a_flaky_drive_keeps_the_set_before_a_last_one_with_a_bad_sector` fail without the fix. `a_bad_sector_in_the_only_set_does_not_stop_a_prune` guards the other side.

On real processes, the equivocations that were never reported, of 40 in each run:

| case | before | now |
| --- | --- | --- |
| 70% of reads fail | 5, and 3 in a second run | 0 |
| 85% fail | 5 | 0 |
| 85% fail, and the rival is rooted | 1 to 4, in five runs | 0 |

## Cost

A damaged last set is read sixteen times in a prune, and not twice. So is a whole block of which no set is intact. A damaged lower set whose successor is damaged too takes sixteen rounds, and not two.
That is on the write thread, so a drive that takes seconds to fail a read holds new blocks back eight times as long. Sound data takes no more reads, and nothing takes more syncs.

## Failed tries

None was built. Waiting until the set can be read would let one bad sector keep a disk from being freed. A stricter check of the drive would make a long prune fail nearly always on one that is only a little flaky.

## Review

An independent tester attacked it on real processes at `1ef9e49`, and found [bug 313](313-a-damaged-fork-stalled-its-prune.md), whose fix changed the counts above.
