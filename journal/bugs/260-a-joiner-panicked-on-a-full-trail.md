# 260. A joiner panicked while it awaited its start with a full trail (fixed)

## How it showed

An independent tester found it on real processes. The fix of [245](245-wrong-roots-held-up-the-right-ones.md) had caused it.
A node joined at block 51 of 7,100 and was given the last as its root, while the only holder of its start was down. It stopped with `no entry found for key`, 3 times of 3 (P41, P44).
Any start that was awaited for over 10 s could do that, if over 4,096 blocks followed it.

## Cause

`trace_towards` and `scan_window` go through a copy of the trail's window, and add blocks as they go. An added ancestor moves the second window back.
Its last block is then no longer spared, and a full trail drops it from its sample. The loop then looked that block up.

## Fix

Both loops skip a block that has left the trail. It is traced again when its turn comes, like any other that the sample has left out.

`trail.rs` now indexes no map. Its one `expect` chooses among 3,072 blocks, of which at most nine are spared, so it cannot fail.

## Tests

They are in `wrong_roots.rs`. `a_joiner_outlasts_a_long_wait_for_its_start_…` panics in `trace_towards` without the fix.
`a_right_root_is_traced_back_to_a_held_block_…` panics in `scan_window`, which had not been seen on real processes.

On real processes the joiner now waits, and catches up 4.0 to 4.2 s after the holder is back (3 of 3). The earlier build panicked again.

## Cost

None.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `0a78825`, checked the changed tests, attacked the fix, and found no fault.
