# 295. Losing one state file left archived blocks needing a peer

## How it showed

An independent tester of the fix of [bug 275](275-the-newest-archived-blocks-needed-a-peer.md) found it on real processes. A node lost only the state file of its latest save. 36 rooted blocks that had moved gave `UNAVAILABLE`, and a filled-in one `OUT_OF_RANGE`, 2 times of 2 each (P9, P10). With both files lost all could be read. It is older than that fix.

## Cause

The copy of the chain's ends was read only if no state was left. The save before the latest is as blind to archived blocks as none.

## Fix

The chain is lengthened by the copy whenever either state file is damaged.

## Tests

`archived_blocks_are_found_whichever_one_state_is_lost` fails without the fix.

## Cost

None.

## Failed tries

None.

## Review

An independent tester reran the finder's script at `1ef9e49`, and attacked the fix. All blocks were read in 12 cases, and through 158 kills. A `chain-ends` that cannot be opened now keeps a node with a damaged state from starting, as any file in doubt does.
