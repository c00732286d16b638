# 65: Repair began while the waves still delivered

## How it showed

A block that was begun 1 s after its slot's start needed repair at 68 of 99 nodes, and one that was streamed for 2 s at 30. With a leader whose clock was 382 ms
slow, one node asked for a block while the last resort was on its way. The blocks came within 1 s, but not "without repair".

## Cause

Repair was timed from the slot's end by the receiver's clock. 150 ms of silence ended the wait, and shreds put it off by at most 400 ms, though a leader may send for 2.5 s more.

## Fix

Repair waits `repair_delay_ms` after the trees' last useful shred too. That is bounded by the latest time at which the block can have been sent: when its last set was seen
or its id was named, or else 2.5 s after the slot.

A node cannot tell a paused leader from loss, so it still asks for the tail. A peer now refuses that for 400 ms after its own trees brought the block, or the answer could overtake the asker's.

## Tests

`on_time::a_block_that_is_begun_after_its_slot_needs_no_repair`, `…_streamed_for_two_seconds_…` and `…_whose_leader_pauses_…`, and
`on_time::a_node_leaves_the_block_of_a_leader_whose_clock_is_slow_to_the_last_resort`. A review saw each fail with the fix switched off. The first had come to pass without it, and was given a later block too.
`late_blocks::a_leader_whose_clock_is_slow_causes_no_repair` reruns the scenario, but no longer fails without the fix: its seed was late at `073ddc1`, until the fix of bug 63 moved the random draws.

## Cost

A node whose waves have really failed starts repair up to 900 ms after their last shred, instead of 150. The fix also let a trickle of shreds put off repair, which is
[bug 138](138-a-trickle-of-shreds-put-off-repair.md).

## Failed tries

Followers at first waited as long. With feeders that withhold, a block then took 3,254 ms, so they keep their shorter wait.
