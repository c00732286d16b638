# 234. A node with a hung disk stayed ready if few peers were ahead

## How it showed

An independent tester of the fix of bug 224 found it on real processes, at `27ecf93`.
Of seven equal validators, two had hung disks. The others stored two blocks, and three of them were then cut off. The two said ready for all 22 s, and ended 56 blocks behind.

## Cause

It is what was left of bug 224. Two of seven that are ahead look like liars. The node went by its peers alone, although it had received the blocks itself.

## Fix

On the clock, a node is `Behind` while a write has waited for 1.5 s, or one has failed for a slot after its tip, unless over half of all stake is level with it (D4). No peer need be ahead.

The exception is for a leader that fills every disk with forks. Only a root frees those, and a consensus may wait for its nodes to be ready. But a block that most of the stake lacks is not final.
A minority gains nothing by the rule at a node whose writes succeed, and its silence counts no more than a tip that it makes up.

The rule does not go by the disk fault, because that ends on a disk that is still full. On a tmpfs with 64 KiB free and blocks of 200 kB, nodes said `disk_recovered`, and `disk_fault` again, up to four times in 25 s.
With no block left to fetch, the fault ended after 2 s for good, since the trial write is small. That became [bug 256](256-a-full-disk-was-said-to-have-recovered.md).

## Tests

These fail without the fix:

- `nodes_that_cannot_store_a_final_block_are_not_ready_although_most_of_its_holders_are_cut_off`
- `nodes_with_hung_disks_are_behind_within_five_seconds_and_ready_once_they_have_stored_the_block`
- `a_node_that_failed_to_store_a_block_is_behind_with_no_peer_ahead_until_it_holds_a_later_one`
- `a_withheld_block_that_a_node_could_not_store_holds_it_back_only_while_most_stake_is_silent`

`a_minority_that_has_filled_every_other_disk_makes_nobody_unready_by_its_tip_or_by_its_silence` fails without the exception.
`a_block_that_never_connects_does_not_unsettle_a_node_with_a_healthy_disk_while_most_stake_is_down` holds the rule to disks that fail.

On real processes, each case ran once before the fix and once after it, for 25 s:

| case | before | after | once the disk works |
| --- | --- | --- | --- |
| The case above, with hung syncs | ready | `Behind` after 3.8 s | ready within 0.8 s |
| The same with full disks | ready | `Behind` after 3.9 s | ready within 1 s |
| Hung syncs, one block, and then a halt | ready | `Behind` after 4 s | ready within 1 s |
| 70% of the stake is cut off with its block, and the other two disks hang | ready | `Behind` after 4.4 s | ready within 0.9 s |
| The same with full disks | ready | `Behind` after 4 s | ready when the 70% are back |
| Five of seven disks are full, and the other two hold one more block | ready | ready | ready |

## Cost

While half of the stake is silent, ahead or uninformed, a node with a slow disk can be `Behind`. So is one that failed to store a block which nobody gives it again, even once its disk works,
until it holds a block of that slot or a later one. It cannot tell whether that block is final. It goes on leading if it has been ready. No format changes.

A node still stays ready if over half of the stake says that it lacks the block too. [Bug 257](257-a-minority-kept-a-node-with-a-full-disk-ready.md) showed that half is too little, and it is now two thirds. A restart forgets the failure, and the node is then judged like any that starts.
If slots follow consensus, readiness goes by the named roots alone, as before.

## Failed tries

The first form doubted a disk for 10 s after a failed write, or while it was measured as nearly full. Only a node with an archive measures that for the protocol,
so any other would have said ready again on a disk that was still full.

## Review

An independent tester attacked the fixes of bugs 234 and 235 on real processes, at `80af9fd9`. Bug 235 showed before its fix, and not after it.
No node was left unready in 18 rounds of mixed faults, and the older tests were as strict as before. The tester found bugs 255 to 257.
One new test checked only one of the two nodes that its earlier form had checked. It now checks both.
