# 226. Lower witnesses filled the disk for ever

## How it showed

With the coding 4:4, an honest leader paused 1.7 s before it finished each block. All were rooted and archived, but after 55 blocks `older-witnesses` had the whole disk, for good.
A prune of a disk that forks had filled freed 2 MB of 24. With 1:1 and blocks of 8 MB, comparing took a whole core for ever. Found by an independent tester of the fixes of
bugs [187](187-versions-whose-witnesses-were-far-apart-never-met.md) and [189](189-a-restart-forgot-an-unfinished-version.md), on real processes.

## Cause

Those fixes kept a page of 4 kB for each set of a lost or idle version, however small the set, and nothing removed one. Adding and comparing tried each pair of a slot's witnesses.

## Fix

- The store removes the witnesses of a block's sets just before it saves the block as rooted, so no crash leaves the file behind. The held block stands for them. It does so again if a rooted block is fetched anew.
- The witness of every set is undone, so bug 187 is open again. A lost version leaves one of its highest set, and an idle slot at most eight more. (Large sets have since been given a few lower ones, as bug 187 tells.)
- Adding and comparing look only at neighbours in the order of the sets' numbers. If any two of a key's sets conflict, two neighbours do.

## Tests

In the store's contract: `the_sets_of_a_rooted_block_keep_no_witnesses` and `a_lost_block_of_small_sets_leaves_one_witness`. In the store's `witnesses.rs`:
`no_power_cut_leaves_witnesses_of_a_rooted_block_or_takes_them_before_it_is_held`. In `unproved_versions.rs`: `a_version_of_small_sets_leaves_few_witnesses_however_often_it_stalls`.
No test measures the work of comparing.

The contract's `a_dropped_block_leaves_a_witness_of_its_last_set` and `a_witness_that_a_full_disk_has_no_room_for_…` are again what they were before the fix of 187.

## Cost

- Bug 187 is open again, and bug 189 is a little wider.
- Rooting looks for one more file for each block, and takes a sync more if it is there.
- Some witnesses of rooted sets still stay: if the disk fails at the removal, if their file has a damaged page, or if they were written before this fix.

## Failed tries

A witness for each 128 kB mended this bug, but not bug 227. Packing the witnesses was weighed. It would change the format, and they would still be a third of a block at 4:4.

## Review

An independent tester attacked the fix on real processes at `27ecf93`, with failing, full and slow disks, and lost no root and no proof. The review of the tests asked for two mends, which were made:
the test of a stop is back, as expected to fail, and the witness of a block's last set has its own test of power cuts again.
