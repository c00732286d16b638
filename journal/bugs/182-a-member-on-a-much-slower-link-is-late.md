# 182. A member on a much slower link than the others was late

## How it showed

An independent tester of the fix of bug 165 found it on real processes, at `dc5bd0c`.
In the cluster of bug 181, the slow member needed repair for the others' blocks, and had them 2.2 to 2.9 s after their last shreds. `kestrel plan` accepts its link. `b8901cb` does the same.

## Cause

A block that is handed over whole left at the pace of the common link, in under 0.2 s, and the later waves went as fast. The slow link dropped most of both. It takes over 1 s for the block's bytes alone,
so no later wave could have been in time. But it has room for the block in a slot, so the planner was right to accept it.

## Fix

The first wave slows down to the slowest declared link that has room for the block in a slot, if that link takes over 100 ms for it, and then runs only 10 ms ahead of its pace. One member in 200 may be outrun.
The wave speeds up as far as it must to end within its slot, so a block that is given late fails no sooner than before. Repair allows for the slower batches.

## Tests

`late_blocks::a_member_on_a_much_slower_link_than_the_others_is_on_time` failed without the fix. `leading::a_slow_link_stretches_a_first_wave_only_if_…` has the limits.
In the simulator `one-slow-link` was late on 8 seeds of 8, and is on none of 20. Nor is it on 10 seeds each with a streamed block, 15% loss, or smaller blocks and other links. One run of it on real processes held too.

## Cost

Everyone waits for the slow member. In `one-slow-link` the median wait after the last byte rose from about 0.3 s to 1.8 s for a fast leader's block, and the bytes fell from 2.1 to 1.5 for each byte.
So a member that declares a slow link, truly or not, can stretch whole blocks to the end of their slots. That is an exception to the rule that nothing costs everyone for a minority, and the threat model lists it.
Nothing changes where no link is below the common one.

The later waves still go at the common link's pace. A slow member can still be late with a block that is given so late in its slot that its link has no room in the rest of it.

## Failed tries

- Choosing the link by the largest allowed block, and not the actual one, changed nothing: 8 MB do not fit this link in a slot.
- Outrunning links that take up to 400 ms left 3 seeds of 10 late with blocks of 370 kB, and 6 of 10 with 21 against 1,000 Mbit/s.
