# 182. A member on a much slower link than the others is late (open)

## How it showed

An independent tester of the fix of bug 165 found it on real processes, at `dc5bd0c`.
In the cluster of bug 181, the slow member needed repair for the others' blocks, and had them 2.2 to 2.9 s after their last shreds. `kestrel plan` accepts its link. `b8901cb` does the same.

## Cause

A block that is handed over whole leaves at the pace of the common link, in under 0.2 s, and the later waves go as fast. The slow link drops most of both. It takes over 1 s for the block's bytes alone,
so no later wave could be in time. With blocks of 370 kB it has room, and is still late on some seeds.

## Fix

Partners now push at each recipient's pace. On twelve seeds, blocks of 370 kB were all on time, two seeds were late at 500 kB, and all at 700 kB.
`kestrel plan` refuses a link that takes 0.5 s longer for a block's waves than the common one does. Such a member is still late. With 1 MB on 8 Mbit/s only a slower leader could help it.

## Tests

`late_blocks::a_member_on_a_much_slower_link_than_the_others_is_on_time` is expected to fail.
`it_flags_a_slow_link_that_carries_the_stream_but_no_block_in_time` checks the planner against the simulator.

## Cost

With long slots, the planner refuses more links.

## Failed tries

`5e46d3d` slowed the first wave down, within its slot, to the slowest declared link that had room for the block. No seed of 20 was late then. But everyone waited for the slow member,
which was [bug 223](223-a-slow-link-timed-out-every-view.md) and worse than this one, so it was undone.
