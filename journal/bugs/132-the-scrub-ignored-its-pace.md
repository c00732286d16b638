# 132. The scrub checked at most one block in 2 s, whatever its setting said

## How it showed

The lost file of a folder's 30th newest block was found after 64 s, at 2 MB/s and at 1 GB/s alike. A node that was restored from a copy which had missed 404 final blocks still lacked 369 after two minutes.
A chain grew five times as fast as it was scrubbed. Found by an independent tester of the operator's tools, on real processes.

## Cause

The scrub rested at least 2 s after every block, to keep an idle node's use of the CPU small.

## Fix

It takes that rest only after a round. A step checks blocks until it has counted 1 MiB, or a second's worth if that is less, and then rests as long as the pace demands. A block counts as at least 64 KiB,
which bounds the CPU that small blocks take: at the default, 30 blocks a second, in two steps.

## Test

`the_scrub_keeps_its_pace_in_short_steps_and_rests_after_a_round` in `steps.rs`, which fails without the fix. The lost file above is now found after 3 s, or 2 s at 1 GB/s, of which 2 s are the wait after a start.
The restored node has all its blocks within 24 s.

## Cost

An idle node with small blocks now reads up to 30 of them a second, where it read one in two. That takes 0.8% of a core, in a development build on a busy machine.
The explorer takes 3% more CPU, and its seeds draw other runs. A client's read may wait for 16 small blocks, where it waited for one.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `479d88d`, attacked the fix, and found no new fault.
