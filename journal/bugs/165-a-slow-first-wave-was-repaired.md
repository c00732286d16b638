# 165: A slow first wave was repaired while it still arrived

Found by an independent tester of the fix of bug 138, which caused it, on real processes.

## How it showed

With slots of 3 to 30 s, links of 8 or 10 Mbit/s and blocks of 1 or 2 MB, most nodes repaired every block before its leader had sent it. There was no fault but loss, and `kestrel plan` accepts such links.

## Cause

1. In a long slot, shreds put off repair only until 400 ms after the last set was first seen. But a leader mixes eight sets, so a node sees the last when that batch begins, seconds before it ends.
2. Members now ask for the tail while shreds still come, and repair at once if they get it. The leader gave it 400 ms after signing the last set, while an earlier batch was still leaving.

## Fix

The 400 ms count from when the common link can have carried a whole batch. A leader counts its block as on its way until the first wave has left.

## Tests

`late_blocks::a_first_wave_that_takes_seconds_on_slow_links_causes_no_repair`. Its first scenario was late on 3 seeds of 3 without the fix, and its second on 2 of 6 with only cause 1 mended.

## Cost

A trickle of shreds can put off repair for that much longer: 25 ms at 1 Gbit/s, but 3 s at 8 Mbit/s. That opened bug 138 again on slow links, until its second fix.
That needs an attacker and a node that has missed the waves, and this bug needed neither. A leader that paces its wave at under about half of the common link could still be repaired too soon. That was [bug 181](181-a-slow-leaders-first-wave-is-repaired.md).

## Failed tries

Mending cause 1 alone left one or two nodes repairing a block of two batches.
