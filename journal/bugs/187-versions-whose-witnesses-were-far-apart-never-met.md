# 187. Versions whose witnesses were far apart never met

## How it showed

Seven validators were parted. The leader streamed two sets on one side, and a spare with its key five other sets on the other. Neither block was rooted. After the partition
had healed no node had a proof, and none ever could. Found by an independent tester of the core, on real processes.

## Cause

A version left one witness, of its highest set ([bug 15](15-a-pruned-version-was-forgotten.md)). Two headers with the same parent conflict only if their numbers are equal or adjacent, or the lower ends a block.

## Fix

It is mended in part. A lost version also leaves *lower* witnesses, of its sets 1, 3, 7, 15 and so on (`leaves_lower_witness`). All versions keep the same numbers, and a set's id covers all the sets before it.
So two versions conflict if they share at most half of the shorter one's sets, however long the other is. No format changes.

Only a set of at least 32 KiB that was stored with all before it leaves one. So small sets (bug 226) and single shreds (bug 227) leave what they did, and nothing is rationed (bug 228).
The store makes those of a dropped block, and the protocol those of a slot that it gives up. They take neither spare pages nor the reserve.

## What is left

An unfinished version may still miss a rival with the same parent that is two or more sets longer, if no node has sets of both, and:

- they share over half of the shorter one's sets. A hostile leader can choose that;
- or the nodes kept no lower witnesses. That is so if the sets are under 32 KiB, if an earlier set was lacking or had no room, or if a restart came while the slot was in memory or the witnesses waited for room.

No small bound for each version can mend the first. A rival may agree up to any set, differ in that one, and end there. Only that set or the next of the longer version then conflicts with it, and nobody but the leader can sign those again.
So a node would have to keep every second set's witness: 124 kB of a block of 8 MB, or half of one coded 4:4, for ever.

These tests are expected to fail: in `unproved_versions.rs`, `versions_meet_although_they_share_most_of_the_shorter_one` and `versions_meet_although_the_longer_one_lacks_its_first_set`;
in the store's `witnesses.rs`, `a_full_disk_is_freed_of_its_forks_and_keeps_a_witness_of_each_of_their_sets` and `no_power_cut_in_a_prune_takes_both_a_set_and_its_witness`.

## Tests

In `unproved_versions.rs`, `an_unfinished_version_meets_a_much_longer_one_wherever_they_part` and `versions_meet_although_only_sets_far_below_their_highest_conflict` were expected to fail, and are otherwise unchanged.
The first tries only three partings, whatever its name says. New are `versions_meet_if_they_share_at_most_half_of_the_shorter_one` and `an_unfinished_version_leaves_lower_witnesses_only_as_far_as_it_is_whole`.
In the store's contract: `a_lost_block_leaves_a_lower_witness_for_each_doubling_of_its_sets`. In its `witnesses.rs`: `a_full_disk_is_freed_of_its_forks_and_keeps_their_lower_witnesses` and `no_power_cut_in_a_prune_takes_both_a_block_and_its_lower_witness`.

On real processes, seven nodes were cut off. Three were given two sets, and four were given five others, or a whole block of six that they then pruned. The slot lost, and 20 s later the network healed.
Before, no node had a proof after 20 s more. Now all had one within 0.2 s, in both cases.

## Cost

Witnesses on one node's disk, measured on real processes:

| | before, kB | after, kB |
| --- | --- | --- |
| 10 pruned forks of 8 MB | 40 | 240 |
| the same, coded 32:32 | 40 | 320 |
| 10 pruned forks of 1 MB, coded 4:4 | 40 | 40 |
| 4 slots with one shred of each of 61 made-up sets | 32 | 32 |
| 4 slots with 61 whole sets and no end | 32 | 112 |

A prune of a full disk of 80 MB left 46,256 kB free before, and 46,136 kB after.

If one block of 8 MB in twenty is lost, witnesses take 260 MB a day and not 44, which no disk limit counts. Blocks of up to two sets cost no more. A hostile leader gets 4 kB more for each doubling of the bytes that a node has stored for it,
also in a slot that was never opened. The gaps' ration of ten slots a second so allows 240 kB a second and not 40, for 40 MB a second of blocks.

A prune codes up to five more sets of a block, and syncs a file and its bucket for each slot ([bug 258](258-lower-witnesses-took-many-syncs-and-the-last-inodes.md)). A node shows one more shred of such a slot each time.

## Failed tries

A witness of every set of a lost version, in the slot's file, made the tests pass. It was undone, since what it caused was worse: it took as much as a prune freed ([bug 226](226-lower-witnesses-filled-the-disk-for-ever.md)), one shred bought
4 kB for ever ([227](227-one-shred-of-each-made-up-set-filled-the-disk.md)), and its ration held honest nodes back ([228](228-the-ration-of-sets-held-a-returning-node-back.md)).

A witness for each 128 kB, at numbers that all versions share, mended 226 on real processes, but changes nothing for 227, which has the default coding.
That for rebuilt sets of opened slots only was weighed, and not built. Even at every second set, one lost block of 8 MB in twenty would leave 1.3 GB a day, and a leader could still hide a version by leaving its sets unfinished.

At first a start took any slot's file for a sign of older witnesses, even one that a kill had left unsynced. Two of the store's fault tests showed that a power cut then changed what was recovered.
A start now passes over the slots that `witnesses` has, which is synced first.

Keeping set 0 as well was weighed, and misses versions that share a beginning. Giving every set a page of `witnesses` would let four versions use up a full disk's spare pages.

## Review

An independent tester reran the case on real processes at `80af9fd9`, and attacked the fix. By reading, the tester found the changed tests as strict as before.
That review of the fixes of bugs 187, 189, 212, 229, 240 and 243 found bugs [258](258-lower-witnesses-took-many-syncs-and-the-last-inodes.md) and [259](259-a-stop-on-a-full-disk-lost-an-idle-version.md).

With 40% of reads failing during a prune, 29 of 40 blocks lost a lower witness, though none lost its highest. A lower set that cannot be read is passed over, since one bad sector must not stop a prune. More tries would only make that rarer.
`a_prune_whose_reads_fail_takes_no_block_without_its_lower_witness` is expected to fail.
