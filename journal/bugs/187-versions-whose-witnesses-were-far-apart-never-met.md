# 187. Versions whose witnesses were far apart never met

## How it showed

Seven validators were parted. The leader streamed two sets on one side, and a spare with its key five other sets on the other. Neither block was rooted. After the partition
had healed no node had a proof, and none ever could. Found by an independent tester of the core, on real processes.

## Cause

A version left one witness, of its highest set ([bug 15](15-a-pruned-version-was-forgotten.md)). Two headers with the same parent conflict only if their numbers are equal or adjacent, or the lower ends a block.

## Fix

Every set of a lost version leaves a witness. A leader chooses where its versions part and where each ends, so no fewer will do. The shorter side shows its highest set as before, and the longer
side now has a set of that number. A node that lacks some sets also shows one, at random, of those below its gaps.

The highest set's witness is kept as it was. The *lower* ones go to the slot's file in `older-witnesses`, in one sync, so they displace nothing and the format is the same. They take neither spare pages nor the reserve.
A full disk is pruned without waiting for them, and they are written into the room that this makes.

A comparison reads a slot's witnesses once, and no longer once for each. Each further set of a jumped slot counts as a tenth of a slot against the ration, since each can now leave a witness.

What a full disk can still lose of them is part of [bug 86](86-a-witness-gives-way-to-later-ones.md). So is that a set which the node had no room to store leaves no lower witness: no limit counts
witnesses, and a node at its limit would otherwise go on growing by 3% of the stream.

## Tests

In `unproved_versions.rs`: `an_unfinished_version_meets_a_much_longer_one_wherever_they_part`, `versions_meet_although_only_sets_far_below_their_highest_conflict`, `the_beginning_of_a_version_is_no_rival_of_it` and
`each_set_of_a_made_up_ancestor_counts_against_the_ration_of_gaps`. In the store's `witnesses.rs`: `a_full_disk_is_freed_of_its_forks_and_keeps_a_witness_of_each_of_their_sets`,
`no_power_cut_in_a_prune_takes_both_a_set_and_its_witness` and `lower_witnesses_leave_the_spare_pages_alone_and_are_written_once_there_is_room`.

The store's contract demanded a witness of a dropped block's last set and of no other. It now demands one of each set and of no other. `a_witness_that_a_full_disk_has_no_room_for_…` likewise expects two of its block of two sets.
The explorer and the simulator's checker have no new demand.

## Cost

- 4 kB for ever for each set of a lost version, and a file for its slot: 3% of the block, or 250 kB for one of 8 MB. With sets of four data shreds or fewer, that is about as much as the prune frees.
- A prune reads and codes the whole block, and takes two more syncs for each slot, on the thread that writes blocks.
- Comparing a peer's shred reads that file, within the same budget as before. A node's own comparison looks at each pair of a slot's witnesses.
- A start lists the buckets of those files for the latest 1,024 witnessed slots.
- A listed leader's made-up ancestors can leave 400 kB a second, and not 40, and it must send 13 MB a second for that. The slots within 16 of an opened one have no ration, as before.
- A node that was away fetches jumped slots at 100 sets a second after the burst, until its client names a root or asks for the blocks.

## Failed tries

At first a start took any slot's file for a sign of older witnesses, even one that a kill had left unsynced. Two of the store's fault tests showed that a power cut then changed what was recovered.
A start now passes over the slots that `witnesses` has, which is synced first.

Keeping set 0 as well was weighed, and misses versions that share a beginning. Giving every set a page of `witnesses` would let four versions use up a full disk's spare pages.
