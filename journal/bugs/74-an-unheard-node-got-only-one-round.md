# 74: A node that its leader did not hear got only one round

## How it showed

In `mute-among-garblers`, seeds 54, 125 and 185 of 200 had a node that needed repair. Garblers had spoiled its first wave, and runs of losses took its answers and most of its one round.

## Cause

A member that answers nothing was sent one round, however small the block. And a set that had enough shreds once a garbler's were taken out was not tried again until another shred came.

## Fix

Such a member is sent further rounds until it has had 528 shreds in all, which changes nothing for blocks of three full sets or more. A set is tried again straight after a purge.

## Tests

`late_blocks::a_node_that_its_leader_does_not_hear_is_on_time_among_garblers`, on those three seeds. `later_waves::a_node_that_was_never_heard_gets_a_small_block_…` and
`bare_shreds::a_set_that_has_enough_shreds_without_a_banned_garblers_is_rebuilt_at_once` have one cause each.

## Cost

A dead node is sent up to three times as many later shreds of a small block, but under 500 kB more.

## Failed tries

With a limit of 1,024 shreds, blocks of 400 kB were late less often at 58% loss than the planner says, which its test against the simulator refused on one of two random streams. The limit was lowered, which also costs dead nodes less.
