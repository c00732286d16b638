# 86. A dropped version is forgotten after 1,024 later ones

## How it showed

A node had pruned a version. Its store was then given witnesses of 1,024 later slots. It completed a second version, and reported nothing.

## Cause

The file `witnesses` has 1,024 pages, and the earliest slot gives way ([bug 15](15-a-pruned-version-was-forgotten.md)). A hostile leader can leave up to eight unfinished
versions in each slot of its own.

## Fix

No witness is removed. One that loses its page is first written to a file of its slot, in `older-witnesses`. So no leader's versions displace anything, not even its own.
The bound is now for each slot: a signer's witnesses are of different sets, and none is added once two conflict. A leader gets them only in its own slots, where it could have had a block kept.

The protocol remembers the latest 1,024 witnessed slots, and one slot up to which there may be more. It asks the store about any slot up to that one, and shows the older witnesses in turn too.

A full disk must still be pruned, so the witness that makes room for a dropped block's may take its space from the reserve. Any other new witness that finds no room waits in memory.

## What is left

A witness that waits is lost if the node restarts, or if 1,024 more come to wait. So is an earlier one, if a prune finds the reserve spent. A disk with no room cannot take more, and to take
it from the reserve would let a leader's unfinished versions use up the only means of freeing the disk. `the_witness_of_an_unfinished_version_survives_a_full_disk_and_a_restart` is expected to fail.

## Tests

In `unproved_versions.rs`: `a_pruned_version_is_compared_however_many_witnesses_have_come_since` and `versions_meet_although_both_sides_have_had_many_witnesses_since`.
The store's `witnesses.rs` has power cuts, a full disk, gaps, and the bound. The store's contract had a rule that only the latest witnesses are kept, and now demands all.

## Cost

4 KiB of disk for ever for each lost version after the first 1,024, which no disk limit counts. That is 44 MB a day if one block in twenty is lost. Each takes a sync of its file and
of its directories. A node that has older witnesses shows two more shreds a second, and lists a few directories to find them.

## Failed tries

A share of the file for each leader was weighed, and not built. A leader could still push out its own first version, which is the very attack.

## Review

An independent review found two faults, both fixed.

- **A leader could fill the disk.** If slots follow consensus and leaders are listed, a node fetched a block's ancestors in slots that were never opened. One block with 1,000 made-up
  ancestors left 1,001 witnesses, or 4 MB, for ever. A node now begins only ten slots a second that its client has jumped far over, and 256 in a burst, unless the client asks for
  their blocks or names a root that covers them. (At first no slot before a named root was rationed, and the test got 50 more through while a root waited for its block.)
  `a_leader_cannot_fill_the_gaps_in_the_numbering_with_witnesses` shows it. That still allows 40 KB a second, half of what the ration of proofs does, besides
  the slots within 16 of an opened one. The cost is that a node which was away connects a long chain more slowly until its client names a root.
- **On a full disk a new witness took the page of an earlier one,** which was then only in memory, and a restart lost it. Now it is the new one that waits, unless it is a dropped block's. The tests are
  `a_full_disk_and_a_restart_lose_no_witness_that_was_on_the_disk` and `a_prune_on_a_full_disk_loses_no_witness_although_the_reserve_takes_all_that_it_frees`.

A start lists only the buckets on the way to the latest older witness, so their number does not slow it. The changed rule of the store's contract keeps all that the old one asserted, and adds to it.
