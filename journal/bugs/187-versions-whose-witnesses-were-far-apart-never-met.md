# 187. Versions whose witnesses were far apart never met

## How it showed

Seven validators were parted. The leader streamed two sets on one side, and a spare with its key five other sets on the other. Neither block was rooted. After the partition
had healed no node had a proof, and none ever could. Found by an independent tester of the core, on real processes.

## Cause

A version left one witness, of its highest set ([bug 15](15-a-pruned-version-was-forgotten.md)). Two headers with the same parent conflict only if their numbers are equal or adjacent, or the lower ends a block.

## Fix

It is mended in part. A lost version also leaves *lower* witnesses, of its sets 1, 3, 7, 15 and so on (`leaves_lower_witness`). All versions keep the same numbers, and a set's id covers all the sets before it.
So two versions conflict if they share at most half of the shorter one's sets, however long the other is. No format changes.

Only a set of at least 32 KiB leaves one, and only if it was stored, with as many others as come before it. So small sets (bug 226) and single shreds (bug 227) leave what they did, and nothing is rationed (bug 228).
The store makes those of a dropped block, and the protocol those of an unfinished version. They take neither spare pages nor the reserve.

Three more cases were mended later:

- **An earlier set is lacking.** At first all the sets before had to be stored, so one lacking set cost every lower witness after it. Now any sets of the slot count. A witness costs a leader as many sets as before.
- **A restart while the slot is in memory.** They were written only when it was given up. Now they go with the witness of an idle slot, in the same file and sync. A stop writes them too, after the highest ones.
- **A prune cannot read the set.** It tried once. Now it tries twice, and then takes the next set, which names that one and so conflicts with a rival's set of that number too.
  If that fails, it waits while the drive is down, and otherwise tries all that once more.

## What is left

An unfinished version may still miss a rival with the same parent that is two or more sets longer, if no node has sets of both. The cases follow, each with its tests that are expected to fail.
The [threat model](../../docs/threat-model.md) promises that a lost version leaves at most seven lower witnesses, one for each doubling of its stored sets.

**They share over half of the shorter one's sets.** A hostile leader can choose that, and no small bound for each version can mend it. A rival may agree up to any set, differ in that one, and end there. Only that set or the next of the longer version then conflicts with it, and nobody but the leader can sign those again.
So a node would have to keep every second set's witness: 124 kB of a block of 8 MB, or half of one coded 4:4, for ever.
The tests are `versions_meet_although_they_share_most_of_the_shorter_one`, `a_full_disk_is_freed_of_its_forks_and_keeps_a_witness_of_each_of_their_sets`, `no_power_cut_in_a_prune_takes_both_a_set_and_its_witness`
and `a_stop_leaves_a_witness_of_each_set_of_an_unfinished_block`.

**The set itself was not stored, or too few others were.** The leader chooses which sets a node gets, and so which of the others would conflict. The argument above then holds again.
A witness of a set that was not stored would be bought with one shred, which is bug 227. The test is `versions_meet_although_the_longer_one_lacks_a_set_that_would_leave_a_witness`.

**The sets are under 32 KiB.** A block of 8 MB coded 4:4 has ten doublings, which is over the bound, and its first witness would take 4 kB for 8 kB of sets, which is bug 226. Beginning at set 15 would keep the bound, and was not built.
It would still miss a rival of under 16 sets, and would give every lost slot of over 64 kB a file, which makes [bug 258](258-lower-witnesses-took-many-syncs-and-the-last-inodes.md) worse. The test is `a_version_of_small_sets_meets_a_much_shorter_one`.

**A prune can read neither the set nor the next.** A shred's proof is made from all of its set's bytes, so those witnesses are gone with the sectors. A prune that waited for them would never free the disk.
Reads that merely fail at random must do so for 32 rounds or half a second ([bug 301](301-a-prune-on-a-flaky-drive-left-no-witness.md)). The test is `a_lower_witness_survives_bad_sectors_in_its_set_and_the_next`.
For the same reason a block with a bad sector in every set leaves no witness at all: `a_witness_survives_a_bad_sector_in_the_only_set`.

**A kill comes before they are written.** That is [bug 189](189-a-restart-forgot-an-unfinished-version.md), or bug 86 if they waited for room. A pause wrote them only along with a new highest set, which was [bug 300](300-a-late-lower-set-left-no-witness.md).

## Tests

In `unproved_versions.rs`, `an_unfinished_version_meets_a_much_longer_one_wherever_they_part` and `versions_meet_although_only_sets_far_below_their_highest_conflict` were expected to fail, and are otherwise unchanged.
The first tries only three partings, whatever its name says. New are `versions_meet_if_they_share_at_most_half_of_the_shorter_one` and `an_unfinished_version_leaves_one_lower_witness_for_each_doubling_of_its_stored_sets`.
In the store's contract: `a_lost_block_leaves_a_lower_witness_for_each_doubling_of_its_sets`. In its `witnesses.rs`: `a_full_disk_is_freed_of_its_forks_and_keeps_their_lower_witnesses` and `no_power_cut_in_a_prune_takes_both_a_block_and_its_lower_witness`.

On real processes, seven nodes were cut off. Three were given two sets, and four were given five others, or a whole block of six that they then pruned. The slot lost, and 20 s later the network healed.
Before, no node had a proof after 20 s more. Now all had one within 0.2 s, in both cases.

For the three later cases, `versions_meet_although_the_longer_one_lacks_its_first_set` and `a_prune_whose_reads_fail_takes_no_block_without_its_lower_witness` were expected to fail, and are otherwise unchanged.
New are `the_lower_sets_of_an_idle_version_survive_a_crash`, `the_lower_sets_of_an_unfinished_version_survive_a_stop`, `a_stop_leaves_the_lower_witnesses_of_an_unfinished_version`,
`the_next_set_stands_in_for_a_lower_one_with_a_bad_sector`, `a_prune_waits_for_a_drive_that_goes_down_between_the_witnesses_of_a_block` and `bad_sectors_in_a_lower_set_and_the_next_do_not_stop_a_prune`.
The test of one witness for each doubling replaces `an_unfinished_version_leaves_lower_witnesses_only_as_far_as_it_is_whole`, which demanded the bug: that sets 0, 1, 3, 7 and 8 leave no witness of set 3.
It still demands the exact witnesses, and has two more cases, in which too few sets are stored.

On real processes, one run of each. In the first three rows a node was given a long version, and after the restart two sets of another:

| case | before | now |
| --- | --- | --- |
| the version lacks set 0 and is given up | no proof | a proof |
| a kill after 3 idle seconds | no proof | a proof |
| a stop after 0.2 s | no proof | a proof |
| 40 blocks pruned while 40% of reads fail | 24 lost a lower witness | none did; the next set stood in 7 times |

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

A stop in the middle of a long block also syncs that slot's file: it took 0.22 s and not 0.12 with syncs of 50 ms, and still a second on a hung disk. A version that lacks an early set now has a file, as a whole one has.
A set with a bad sector is read up to four times in a prune, and not once. With unfinished versions in ten skipped slots a second and syncs of 20 ms (bug 258), none of 80 blocks took over 1 s, before or after.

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

With 40% of reads failing during a prune, that tester saw 29 of 40 blocks lose a lower witness, though none its highest. That led to the fix of the prune above.

An independent tester attacked the latest fixes of bugs 187 and 189 on real processes at `cccee4d`. It found the two changed tests as strict as before, with the new one beside them, and found bug 300.

## Outcome

Closed by [a witness of every set](../witnesses.md) (`6b106097`). `versions_meet_although_they_share_most_of_the_shorter_one` now passes. A full disk or a crash can still lose witnesses (bugs 86 and 709).
