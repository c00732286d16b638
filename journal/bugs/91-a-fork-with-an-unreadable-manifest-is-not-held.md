# 91. A fork with an unreadable manifest was not held

## How it showed

A store opened while the last page of a fork's file could not be read. The fork had been acknowledged, and was neither listed nor reported as damaged.

## Cause

Above the root, a slot's manifest is the only record of its blocks, and it had one copy.

## Fix

A manifest is written twice, in the same write. Each copy says on which side the other lies, so either one gives the extent of both: a bad second copy does not look like
a later manifest, and opening steps back over both when it drops a torn block. A start copies the file of a fork whose manifest has one sound copy, which also upgrades an older folder.

If both copies are lost, as with a whole file, the fork is not held. While they are only unreadable its bytes are kept ([bug 89](89-a-new-version-hid-a-block-for-good.md)).

## Tests

- `a_fork_whose_manifest_cannot_be_read_at_a_start_is_still_held` spoils either copy, restarts, and spoils the other.
- `a_store_holds_all_that_it_acknowledged_whichever_page_of_a_manifest_is_unreadable_or_wrong`.

The tests that damage or hide a manifest now do that to both copies, and demand what they did before. Those that know the size of a file expect one more page for each.

## Cost

4 kB more for a small block, and 16 kB for one of 8 MB. No more writes or syncs. The first start on an older folder copies the file of each fork.

## Failed tries

A first try wrote two equal copies, and was taken out again for lack of time to adapt the tests that know the layout.

## Review

An independent review cut the power at each step of a start that mends a manifest, failed each of its writes, and ran it on a full disk, with either copy unreadable or
the second cut off (`a_start_that_mends_a_manifest_loses_no_block_to_a_power_cut_a_failed_write_or_a_full_disk`). Nothing was lost. It only read the path for older folders.
It read the changed tests of the store, and `joining.rs`. The marked test still begins with the page that first showed the bug. The others need both copies damaged to
reach the state that they are about, or count one more page.

## Outcome

Closed by the fix above (`f9007718`). Its tests went with the old store, and in [the log](../log.md) `one_bad_sector_anywhere_costs_at_most_the_blocks_in_it_and_everything_is_mended` passes in their place.
