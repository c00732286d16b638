# 224. A peer that was behind kept a node ready

## How it showed

It was seen in a trial of the promises on real processes: once, in `memory` on two cores, by a developer who was measuring another fix.
Of four equal validators, one was catching up from an empty disk, and the syncs of another were slowed to 8 s. That one stored no block for 13 s, and said ready throughout,
at the end with a tip below a block that had been final for over 5 s (P49). Its client was waiting for a `SetRoot` that the disk held up, so no later root told it either.

The load had no part in it. With blocks of 1 kB and no loss, the same faults gave the wrong answer in three runs of three. Nor did that trial's quorum, which is only two:
it also comes if three of the four store a block, and one of them then loses its disk. With all three peers level, the node was `Behind` in time.

## Cause

A ready node became `Behind` only if over half of the answering stake was ahead. That sum includes the node itself, and peers that are not ready and have nothing to tell.
So both counted as if they had vouched. Here two of four were ahead and nobody vouched, and every survey left the node ready. Two of four that stalled together did the same.

## Fix

A ready node is also `Behind` if, at the end of a survey, over a third of all stake is ahead and less than that stake vouches (D4).
A node that is not ready stays so on the same evidence, so it does not flap.

## Tests

`a_peer_that_is_catching_up_does_not_keep_a_node_ready_that_has_fallen_behind` and `two_of_four_that_fall_behind_together_do_not_keep_each_other_ready` fail without the fix.
`a_third_of_the_stake_that_makes_up_a_tip_does_not_unsettle_a_node_whose_other_peers_are_catching_up` holds it to that third.
On real processes, both of the small cases above passed twice with the fix, and so did `memory`'s check of readiness, with the same seed on two cores.

## Cost

Between a third and a half of the stake can now make a node unready by naming a tip that it does not serve, if less stake vouches. The node goes on leading. No format changes.

A node still cannot know of a final block if the holders that answer have only a third of the stake or less, since liars look the same. Unless they are most of those that answer,
it stays ready until its client names that root. So it does if as much stake has stalled with it, and vouches.
Since the fix of [bug 234](234-a-node-with-a-hung-disk-stays-ready.md), it does know if the block has come and its disk did not take it.

## Failed tries

None was built. To count a tie as behind would mend only equal stakes. A third of the *answering* stake, as for a node that is not ready, would let a liar with a quarter
of the stake unsettle a validator that has 60%, since that one's own stake is capped.

## Review

An independent tester attacked the fix on real processes at `27ecf93`. No healthy node became unready under loss, cuts or pauses. The tester found bug 234.
