# 40. One unreadable sector meant `disk_fault` for good

## How it showed

With an unreadable sector in the winner of a slot that had two versions, or in the last 16 KiB of any slot's file, most calls to `SetRoot` failed
for good, and the block was never mended.

## Cause

The prune had to copy the set, and the search for a manifest read four pages at once. Each failed the write, which was retried for ever, and
a failing write keeps repair off.

## Fix

The search passes over a page that cannot be read. If that page may hold a later manifest, the one that was found is *in doubt*. It is not cached,
and its file is only appended to, until a block has been stored there or the root has passed it. Before a page counts as unreadable, the drive must
show that it can read `identity`, and the search is repeated.

A prune that cannot copy a set reports the block as damaged, and appends a manifest without the loser. The file is compacted once the block is mended.
Leaving a hole in the copy would have been simpler, but would destroy a sound set after a read that failed only for a while.

## Tests

`a_bad_sector_in_a_slot_with_two_versions_is_mended_and_the_disk_fault_ends`,
`a_bad_sector_near_the_end_of_a_set_is_mended_and_causes_no_lasting_disk_fault`, and the last three tests of `failed_reads`.

## Cost

A pruned version's bytes stay on disk until the winner is mended. If the last manifest cannot be read, a restart before then can find the pruned
version again, and prunes it again.

## Failed tries

None.

## Review

In the random histories of bug 3, storing a version over an unreadable manifest hid the slot's other blocks for good, and nothing said so before a read or the scrub. They
are now reported at once, and fetched (`a_rooted_block_is_reported_when_a_rival_is_stored_over_its_unreadable_manifest`). A fork whose only manifest is unreadable at a start is still not held, as if that page were damaged.

What was left here became bugs [89](89-a-new-version-hid-a-block-for-good.md) and [90](90-a-restart-undid-a-prune.md), which are fixed, and
[91](91-a-fork-with-an-unreadable-manifest-is-not-held.md), which is open.
