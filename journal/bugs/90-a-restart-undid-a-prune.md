# 90. A restart undid a prune

## How it showed

A loser was pruned while its slot's last manifest could not be read. After a restart it was listed as a fork again.

## Cause

The prune took effect only in memory, since a new manifest would have hidden the winner for good.

## Fix

Since [bug 89](89-a-new-version-hid-a-block-for-good.md) a new manifest hides nothing, so the prune appends one. It names the blocks that are gone, so that the hidden
manifest cannot bring them back.

## Tests

`a_version_that_was_pruned_beside_an_unreadable_manifest_does_not_come_back_with_a_restart`, which fails without the fix.

## Cost

One write and one sync, from the reserve if the disk is full. The loser's bytes stay in the file until the winner can be read or has been fetched.

## Failed tries

None was built. Leaving out at a start whatever `dropped` names was rejected: a block that is stored again keeps its entry there, and would be lost.

## Review

An independent review read the fix and its tests, and found nothing.

A second review failed each step of such a prune, with and without a full disk, and cut the power afterwards. No confirmed prune was undone. One is undone if its own
manifest cannot be read either, which is [bug 96](96-a-second-bad-sector-undid-a-prune.md).
