# 15. Nobody reported a second version once the first was pruned

## How it showed

A leader signed a version on an old parent, which the next root pruned, and offered another 6 s later. Every node completed both, and none
had a proof. The same went for a first version that was invalid or unfinished.

## Cause

Two versions were compared only if a shred of one came while the other was in memory, or was a stored block. Bugs 16 to 19 have the same
cause, and share this fix.

## Fix

A signed shred of every version outlives it, as a *witness* in the store's new file `witnesses`. The store makes one of each block that it
drops, before it removes the block. The protocol gives it those of invalid and unfinished versions. Late shreds are compared with the witnesses too.

A node compares all that it has of a slot whenever a version completes or becomes a witness, when the leader becomes known, and at a start
(`equivocation/versions.rs`). It shows a block to four peers when it prunes it, and then shows its witnesses in turn, two a second. So versions that lost on
two sides of a partition meet too.

## Tests

In `unproved_versions.rs`: `a_second_version_that_every_node_completes_after_the_first_was_pruned_is_reported`,
`a_valid_version_that_comes_long_after_an_invalid_one_is_reported`, `a_pruned_version_is_compared_after_a_restart_although_no_peer_shows_anything`,
`versions_that_were_pruned_on_both_sides_of_a_partition_meet_when_it_heals` and `an_unfinished_version_is_compared_with_one_that_comes_long_after_it`.
The store's contract has two rules on witnesses. The explorer now demands the proof of every slot that a node has completed twice, or that one node has proved.

## Cost

Up to 4 MiB of disk and 2 MB of memory. Pruning codes one set of each block, and takes one more sync for each batch. A sweep that gives up
unfinished blocks takes one sync. A node that has witnesses sends two more shreds a second, and makes two queries of its store.

At first a version was forgotten once 1,024 witnesses of later slots had come, which was bug 86. An unfinished version is lost in a
crash while it is still only in memory ([bug 189](189-a-restart-forgot-an-unfinished-version.md)). One witness for each version was too few ([bug 187](187-versions-whose-witnesses-were-far-apart-never-met.md)).

## Failed tries

At first the file grew as each witness was written, and a prune went on if that failed, so that a full disk could be freed. The store's fault tests showed a
prune that succeeded although a write had failed. Now the pages are taken ahead, and a block goes only once its witness is durable.

## Review

An independent review read the witnesses' file for a full disk: a witness needs no new page, and a prune goes on if the file has none. Every witness comes from a
verified header, so the node's own proofs need no second check. The bound of 1,024 breaks promise 2, and is [bug 86](86-a-witness-gives-way-to-later-ones.md).

It checked the changed tests. `a_prune_that_failed_after_it_took_effect_…` fails each of 20 steps and not 10, which includes the old ones. The explorer's model only
gained a demand, which leaves out skipped slots under consensus. The five breakages were read, and each still takes out the rule that it names.
