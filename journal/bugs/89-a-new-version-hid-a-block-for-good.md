# 89. A new version hid a block for good

## How it showed

A slot's last manifest could not be read, and another version was stored in that slot. When the sector could be read again, the completed block was still gone.

## Cause

The last sound manifest is the truth about a slot, and the new one could not list what the unreadable one did.

## Fix

The new manifest says where the hidden one ends. Each search goes on from there, and takes in the blocks that it can read. The file is only appended to until the root has
passed the slot and its rooted block is safe. It is then copied, which leaves the bad sector behind.

## Tests

In `failed_reads`, each of which fails without the fix:

- `a_version_that_is_stored_over_an_unreadable_manifest_does_not_hide_its_block_for_good`, with and without a restart, with a power cut at each step, and with two such manifests.
- `a_rooted_block_under_a_pruned_rival_is_read_again_once_its_manifest_can_be`.
- `an_unreadable_manifest_leaves_the_disk_once_the_version_stored_over_it_is_rooted`.

## Cost

Such a manifest has a new field, which older code cannot read. All others are as they were. Its block takes one more sync, and its file one copy.

## Failed tries

At first every file with an unreadable manifest was copied as soon as its rooted block was safe. `a_store_opens_whichever_page_is_unreadable_and_deletes_nothing_for_it` showed
that a start then dropped a loser before its prune. That copy is now forced only once a later manifest has been written.

## Review

An independent review read the fix and its tests, and found nothing.

A second review found a gap. If the hidden manifest listed the mended copy of a damaged set, the merge kept the damaged one. The later copy now wins:
`a_mended_copy_outlives_a_version_that_is_stored_over_its_unreadable_manifest` failed before that.

`writes_that_fail_beside_an_unreadable_manifest_lose_nothing_and_undo_no_prune` adds failed writes and syncs, a full disk and power cuts, and found nothing. Nor did 200 new
seeds of the explorer, run before that change. `a_state_file_that_cannot_be_read_at_all_is_not_taken_for_a_lost_one` only gained an assertion.

A third review read that change alone. Offsets only grow until the file is rewritten, and a rewrite forgets what was hidden, so the greater offset is the later copy. It found nothing, and added no test.
