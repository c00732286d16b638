# 248. Awaited blocks took a disk over its limit

## How it showed

Found by the developers' search at `8100249`: `kestrel explore --seed 810003502`. A node was 130 slots behind, and its client awaited many old blocks.
It held 458,752 bytes with a limit of 280,000, while its archive was up and its root moved (P73). Nothing was lost.

## Cause

Repair asks for an awaited block if the share of unconnected blocks has room for one more. It does not count the blocks that are on their way, so it asked for dozens at once.
The check before the write should have refused the surplus. But that lets in the oldest ancestors of a named root, since the trail fetches those only as room allows (D8).
It let in all of the oldest 64, and not only those that the trail had found room for. The awaited blocks were among them.

## Fix

The trail notes the latest slot whose block has had its turn, by room or by waiting (`Trail::grant`). Later ancestors get the same shares as any unconnected block.
A turn is never taken back, so nothing that the trail has asked for is refused.

## Tests

`awaited_ancestors_of_a_named_root_take_no_more_than_their_share_of_the_limit`. Without the fix the node holds 40 blocks where its share is 9. The seed holds now.

## Cost

On a crowded disk, a block that is refused is fetched a second time, and a client that awaits it waits until there is room or its turn has come. No format changes.

## What is left

The fix bounds only the blocks that do not connect. Those that do are [bug 267](267-awaited-blocks-that-connect-take-a-disk-over-its-limit.md).

## Failed tries

None. Counting the requests that are on their way was not built: blocks that nobody has could then use up the share.

## Review

An independent tester ran the case on real processes at `f828896`, before the fix and after it, and found the tests as strict as before.
The disk still reached 5.5 times its limit, as it did before the fix. That is [bug 267](267-awaited-blocks-that-connect-take-a-disk-over-its-limit.md). The same review found bug 266, which follows from the fix of bug 242.

## Outcome

Closed with bug 267, by [letting the store set the pace](../the-store-sets-the-pace.md) (`6740dc3b`). `a_node_catches_up_within_its_limit_although_its_client_awaits_the_old_blocks` now passes.
