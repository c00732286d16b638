# 96. A second bad sector undid a prune

## How it showed

A loser was pruned beside an unreadable manifest, as in [bug 90](90-a-restart-undid-a-prune.md). The prune's own manifest then became unreadable too, and a start listed the loser as a fork.

## Cause

The search falls back on the last manifest that it can read, which still lists the loser.

## Fix

None yet.

## Tests

`a_prune_whose_own_manifest_cannot_be_read_is_not_undone_by_a_restart`, in the store's `failed_reads`, is expected to fail.

## Cost

None.

## Failed tries

None was made, for lack of time.
