# 285. Lost blocks that nobody had held up those that a peer had

## How it showed

An independent tester of operations found it on real processes at `591456a`. A node adopted a new archive, and its only peer had joined late. A client read 100 old blocks that nobody had, once,
and then 20 that the peer had. After 40 s, 5 of the 20 still gave `DATA_LOSS`. After reads of 1,100, all did. With no such reads they were back in 1.1 s.

## Cause

The want for a block that the archive has lost ends only when the block comes. All such blocks took turns of 1 s in the order of their slots, two or three at a time.

## Fix

A block that has not had a turn goes first, the latest report first. The others follow in rotation. In one second of four the longest wait counts instead, so new reports cannot keep a block out for ever.
No want lapses, and the rule for room is as before. Blocks that the archiver needs are not among these, and do not wait.

## Tests

- `lost_blocks_that_nobody_has_do_not_hold_up_those_that_a_peer_has`, which fails without the fix
- `every_block_has_turns_again_and_again_although_new_ones_are_reported_all_the_time`
- `a_turn_ends_although_the_room_comes_and_goes`

The first case was run again on real processes, on a busy machine. Before the fix 5 of the 20 still failed after 40 s. After it all were back in 1.0, 6.1 and 8.5 s,
and in 4.3 s after reads of 1,100. Turns that have begun go on, so some seconds of delay are left.

## Cost

A block that no peer sends in its first turn waits for the whole rotation, as before, and so does one that is reported before many others while there is no room. That takes minutes if 1,000 wait.
While new reports keep coming, the rotation has a quarter of the time.

## Failed tries

At first a turn that a lack of room had interrupted began anew, ahead of all others. The 20 blocks then took 4 to 14 s.

Letting a want lapse 10 s after its report was not built. A block that is read once must still be fetched when there is room ([bug 236](236-blocks-that-were-fetched-again-filled-the-disk.md)), and the scrub reports one only once in a round.

## Review

An independent tester attacked the fix on real processes at `1ef9e49`. Steady reads of blocks that nobody has still hold up the others.
That is [bug 315](315-steady-reads-of-lost-blocks-hold-up-others.md), which is open.
