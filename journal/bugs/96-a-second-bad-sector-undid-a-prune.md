# 96. A second bad sector undid a prune

## How it showed

A loser was pruned beside an unreadable manifest, as in [bug 90](90-a-restart-undid-a-prune.md). The prune's own manifest then became unreadable too, and a start listed the loser as a fork.

## Cause

The search falls back on the last manifest that it can read, which still lists the loser.

## Fix

With [two copies of each manifest](91-a-fork-with-an-unreadable-manifest-is-not-held.md) this takes four bad pages. And even then the start does not list a block
that `dropped` names as pruned, if a later manifest may be hidden. It makes the prune again.

## Tests

`a_prune_whose_own_manifest_cannot_be_read_is_not_undone_by_a_restart`, in the store's `failed_reads`, now with all four pages unreadable, and with a second restart.

## Cost

None beyond that of bug 91.

## Failed tries

None.

## Review

An independent review read the fix, and found no way to have it drop a block that is needed: `dropped` names as pruned only what has lost to a durable root.
The test hides the same two manifests as before, now both copies of each.
