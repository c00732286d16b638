# 275. The newest blocks that had moved ahead needed a peer once both states were lost (open)

## How it showed

An independent tester of the fix of [bug 266](266-blocks-that-moved-ahead-filled-the-disk-again.md) found it on real processes, at `0a78825`, in 3 of 3 runs. That fix made it likelier.
A node at its limit lost `archive/before`, and soon afterwards both states. Its latest 20 to 25 final blocks were `UNAVAILABLE` until a peer served them, although its archive had them.
With a limit that holds fewer than 32 blocks, losing the states is enough.

## Cause

The newest blocks move ahead first, and only the state names them. Without it they count as forks, which are never looked for in the archive.

## Fix

None was tried. The fix of bug 266 stays, since without it one of those faults is enough to fill the disk. Left to try: move no block that is on no page of `chain` while others can, or look for a named root's ancestors in the archive, which would mend the rest of bug 246 too.

## Tests

`the_newest_blocks_that_have_moved_ahead_are_found_after_both_states_are_lost` is expected to fail.

## Cost

None.

## Failed tries

None.
