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

The file has *spare* pages, which are written beforehand and kept free: 256 with blocks of 8 MB, and as few as 8 with small ones. On a full disk new witnesses take those, so a restart loses none of them, and they are freed again
when there is room. They are no part of the reserve, and the file grows only while the reserve is whole. So a leader who uses them up does not keep the disk from freeing itself:
a full disk must still be pruned, and the witness that then makes room for a dropped block's takes its space from the reserve. Any other new witness that finds no page waits in memory.

## What is left

A witness that waits is lost if the node restarts, or if 1,024 more come to wait. So is an earlier one, if a prune finds the reserve spent.
`a_witness_that_finds_the_spare_pages_used_up_survives_a_full_disk_and_a_restart` is expected to fail. A full disk completes few blocks, so honest leaders' versions use the pages too:
at one a slot, 256 last for 100 s of a disk that stays full.

The witnesses of an idle version ([bug 189](189-a-restart-forgot-an-unfinished-version.md)) have no spare pages, so `lower_witnesses_survive_a_full_disk_and_a_restart` is expected to fail too.

No fix can remove that bound. A witness has its leader's signature, which the node cannot make again, and any one may be needed, since the leader chooses later which slot to sign twice.
A disk that stays full has a fixed number of bytes, and slots keep coming. So some version cannot be kept, and the node can only choose what to do with it:

- **Take the reserve.** That only moves the bound, and lets a leader use up the only means of freeing the disk.
- **Neither take nor relay the version.** The node would then never have "seen" it, but the leader's two versions have reached it just the same, and still there is no proof. That only weakens the promise in words.
  It does harm, too: relaying is what brings the version to the nodes that have room, and whose proof this node adopts. A node that stopped relaying would also count against promise 3.
- **Give the witness to peers.** The node relays the version, and shows its waiting witnesses in turn. No more can be had of that if the peers are cut off, or full as well.

## Tests

In `unproved_versions.rs`: `a_pruned_version_is_compared_however_many_witnesses_have_come_since` and `versions_meet_although_both_sides_have_had_many_witnesses_since`.
The store's `witnesses.rs` has power cuts, a full disk, gaps, and the bound. The store's contract had a rule that only the latest witnesses are kept, and now demands all.

For the spare pages: `the_witness_of_an_unfinished_version_survives_a_full_disk_and_a_restart`, which was expected to fail and is otherwise unchanged, and
`the_spare_pages_serve_every_time_that_the_disk_fills_and_take_nothing_from_the_reserve`. The three other tests of a full disk now use up the spare pages first, or they would no longer reach what they test.

## Cost

4 KiB of disk for ever for each lost version after the first 1,024, which no disk limit counts. That is 44 MB a day if one block in twenty is lost. Each takes a sync of its file and
of its directories. A node that has older witnesses shows two more shreds a second, and lists a few directories to find them.

The spare pages add up to 1 MiB to a folder. A folder of an earlier build gets them with its next save.

## Failed tries

A share of the file for each leader was weighed, and not built. A leader could still push out its own first version, which is the very attack.

256 spare pages for every folder were built first. They took all the slack of the audit's disk of 3 MB, which then filled
(`test_an_engine_that_awaits_each_proposal_lets_its_node_catch_up_within_the_limit`). So their number now follows the largest block, as the reserve's size does.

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

With the store as one log, the test that is expected to fail is `a_version_that_came_on_a_full_disk_survives_a_restart`.

## Now a limit

By [the rule for evidence](../the-last-witness.md), a full disk completes no block without its witness. A version that it only received is reported as unsaved, and is saved if room comes before a crash.
The marked test became `a_version_that_came_on_a_full_disk_is_unconfirmed_and_reported_and_is_proved_if_room_comes`.

**After `c58a1831`** its script passes, three times of three, and must now pass. Which of the fixes for full disks did that was not traced. A stalled disk was not tried, so the bug stays open.
