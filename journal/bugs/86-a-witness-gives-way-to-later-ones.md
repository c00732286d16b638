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

A full disk must still be pruned, so a witness that finds no room waits in memory until a prune has made some. It is lost if the node restarts before that, or if 1,024 more come to wait.

## Tests

In `unproved_versions.rs`: `a_pruned_version_is_compared_however_many_witnesses_have_come_since` and `versions_meet_although_both_sides_have_had_many_witnesses_since`.
The store's `witnesses.rs` has power cuts, a full disk, gaps, and the bound. The store's contract had a rule that only the latest witnesses are kept, and now demands all.

## Cost

4 KiB of disk for ever for each lost version after the first 1,024, which no disk limit counts. That is 44 MB a day if one block in twenty is lost. Each takes a sync of its file and
of its directories. A node that has older witnesses shows two more shreds a second, and lists a few directories to find them.

## Failed tries

A share of the file for each leader was weighed, and not built. A leader could still push out its own first version, which is the very attack.
