# 275. The newest blocks that had moved ahead needed a peer once both states were lost (open if a third file is lost too)

## How it showed

An independent tester of the fix of [bug 266](266-blocks-that-moved-ahead-filled-the-disk-again.md) found it on real processes, at `0a78825`, in 3 of 3 runs. That fix made it likelier.
A node at its limit lost `archive/before`, and soon afterwards both states. Its latest 20 to 25 final blocks were `UNAVAILABLE` until a peer served them, although its archive had them.
With a limit that holds fewer than 32 blocks, losing the states is enough.

## Cause

The newest blocks move ahead first, and only the state names them. Without it they count as forks, which are never looked for in the archive.

## Fix

The archiver keeps a copy of the chain's two ends in `archive/chain-ends`, and renews it before it removes the file of a block that lies outside it. A start without a state
lengthens the chain by that copy, and calls no archive. A rooted chain only grows, so an old copy is still true. This also mends what was left of bugs 246 and 262.

| both states lost and no peer; real processes, one run each | before | after |
| --- | --- | --- |
| this bug: blocks that are read, of 378 | 354 | 378 |
| bug 246: a joiner that has filled in, of 470 | 459 | 470 |
| bug 262: page 0 of `chain` garbled too, of 300 | 101 | 300 |
| a page of `earlier-chain` garbled too, of 300 | 165 | 300 |
| all of `chain` lost too, of 300 | 34 | 300 |

## What is left

If that file is lost together with both states, the bug is as before. So it is if the file could not be written since the block moved, as on a full disk that lacks it.
Left to try: look for a named root's ancestors in the archive.

## Tests

`the_newest_blocks_that_have_moved_ahead_are_found_after_both_states_are_lost` fails without the fix. `lost_states.rs` adds a lost index, power cuts, a full disk, an upgrade and a fork that was not pruned yet.
`the_newest_archived_blocks_are_found_although_the_copy_of_the_ends_is_lost_too` is expected to fail.

Two tests of bugs 262 and 271 described a start that cannot find these blocks. They now lose the new file too, and assert what they did.

## Cost

A file of 16 kB, and three more syncs at each start with an archive and each renewal. That is once for each limit's worth of blocks, but at nearly every move while a node fills in,
moves blocks ahead, or has a limit of a few blocks. The disk format keeps its number, since an earlier build ignores the file.

## Failed tries

None was built. Keeping the newest blocks local would let a small limit be passed, and a disk fill (bug 266). Asking the archive at the start would make a start wait for it.

## Review

An independent tester attacked the fix of bugs 246, 262 and 275 on real processes at `c96326b`, with 256 kills and 133 restores, and found the two changed tests as strict as before. It found bugs [295](295-losing-one-state-was-worse-than-losing-both.md), [296](296-verify-passed-a-damaged-copy-of-the-ends.md) and [302](302-the-copy-of-the-ends-took-the-last-room.md).
