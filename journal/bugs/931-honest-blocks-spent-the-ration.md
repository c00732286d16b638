# 931. Honest blocks spent their leader's ration of evidence

## How it showed

An independent tester found it, on real processes. A node's engine stalled for 880 slots, and a second version in the 300th was lost.

## Cause

Sets of unopened slots may leave only 256 witnesses for each signer. The others waited among whole packets, and were pushed out before their opening.

## Fix

One shred of each set also waits among those that came before their epoch, and is evidence at the opening.
That covers 4,096 sets, or 66 full blocks. The last sets of 4,096 older blocks wait too, since any two whole versions conflict in those. A root releases them as an opening does.

## What is left

A still longer stall, or a restart, loses the sets beyond the ration. A stalled node cannot tell them from made-up ones, of which a key can sign without end, so no bounded disk can keep them all.
Writing those that wait would help across a restart, but the index keeps a witness for ever, so it would only be a larger ration.

## Tests

`large_blocks_that_outrun_their_openings_keep_out_no_version_of_a_later_slot` failed at 300 slots without the older ends, and `a_version_that_has_waited_is_compared_if_its_slot_is_rooted_without_an_opening` failed before both changes.
What is left is a limit, by [the rule for evidence](../the-last-witness.md): `a_restart_during_a_long_stall_keeps_the_versions_within_the_ration_of_256_sets`.

## Cost

A look-up for each whole shred that outruns its opening, and up to 8 MB for each table of older ends, of which a node has two.

## Two versions that both wait

In [the review of the limits](../limits-of-evidence.md), the node held both versions in memory for ten seconds, and lost them in a kill. A set that the ration refuses is now held against those that wait. If two conflict, both are written, on a second ration of 256 pairs.
The test above became `a_restart_during_a_long_stall_keeps_two_versions_that_have_come_beyond_the_ration` and `a_restart_during_a_long_stall_keeps_a_lone_version_within_the_ration_of_256_sets`. `a_key_has_few_conflicting_sets_kept_beyond_its_ration` has the bound.
