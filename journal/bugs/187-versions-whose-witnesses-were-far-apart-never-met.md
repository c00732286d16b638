# 187. Versions whose witnesses were far apart never met

## How it showed

Seven validators were parted. The leader streamed two sets on one side, and a spare with its key five other sets on the other. Neither block was rooted. After the partition
had healed no node had a proof, and none ever could. Found by an independent tester of the core, on real processes.

## Cause

A version left one witness, of its highest set ([bug 15](15-a-pruned-version-was-forgotten.md)). Two headers with the same parent conflict only if their numbers are equal or adjacent, or the lower ends a block.

## Fix

None. It is open. These tests are expected to fail: in `unproved_versions.rs`, `an_unfinished_version_meets_a_much_longer_one_wherever_they_part` and `versions_meet_although_only_sets_far_below_their_highest_conflict`;
in the store's `witnesses.rs`, `a_full_disk_is_freed_of_its_forks_and_keeps_a_witness_of_each_of_their_sets` and `no_power_cut_in_a_prune_takes_both_a_set_and_its_witness`.

## Failed tries

A witness of every set of a lost version, in the slot's file, made the tests pass. It was undone, since what it caused was worse: it took as much as a prune freed ([bug 226](226-lower-witnesses-filled-the-disk-for-ever.md)), one shred bought
4 kB for ever ([227](227-one-shred-of-each-made-up-set-filled-the-disk.md)), and its ration held honest nodes back ([228](228-the-ration-of-sets-held-a-returning-node-back.md)).

A witness for each 128 kB, at numbers that all versions share, mended 226 on real processes, but changes nothing for 227, which has the default coding. Left to try: that, for rebuilt sets of opened slots only.

At first a start took any slot's file for a sign of older witnesses, even one that a kill had left unsynced. Two of the store's fault tests showed that a power cut then changed what was recovered.
A start now passes over the slots that `witnesses` has, which is synced first.

Keeping set 0 as well was weighed, and misses versions that share a beginning. Giving every set a page of `witnesses` would let four versions use up a full disk's spare pages.
