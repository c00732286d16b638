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

`on_time::a_block_that_is_begun_after_its_slot_needs_no_repair`, `…_streamed_for_two_seconds_…` and `…_whose_leader_pauses_…`, and `late_blocks::a_leader_whose_clock_is_slow_causes_no_repair`.
The one with pauses is new, and has not been run without the fix. The scenario's seed was late at `073ddc1`, but no longer once the fix of bug 63 had moved the random draws.

## Cost

A node whose waves have really failed starts repair up to 900 ms after their last shred, instead of 150. A leader or member that keeps the last set from a node, and sends it the others
a shred at a time, can put off its repair of that block until 3.8 s after the slot, instead of 1.3 s, unless its client names the block. The slot is still reported on time.

## Failed tries

Followers at first waited as long. With feeders that withhold, a block then took 3,254 ms, so they keep their shorter wait.
