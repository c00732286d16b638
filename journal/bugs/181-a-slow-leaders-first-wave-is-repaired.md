# 181. A slow leader's first wave was repaired

## How it showed

An independent tester of the fix of bug 165 found it on real processes, at `dc5bd0c`.
With slots of 4 s, a leader had a link of 8 Mbit/s and the others 100. Four to eight of nine nodes repaired its block before its last shred. The block was no slower. `b8901cb` did not do that.

## Cause

It is what was left of bug 165, and so comes from the fix of bug 138. Repair waited for the time that a batch takes on the common link, and not on the leader's.

## Fix

It goes by the slower of the two.

## Tests

`late_blocks::the_first_wave_of_a_leader_on_a_slow_link_is_not_repaired` failed without the fix.

## Cost

In a slow leader's own slots, shreds that go on coming can put off repair for longer, within the same limit of 2.9 s after the slot.

## Failed tries

None.

## Review

An independent tester saw no needless repair on real processes at `6250f91`, with a slow leader, or with links of 8 Mbit/s and 15% loss. No hostile member was played.
