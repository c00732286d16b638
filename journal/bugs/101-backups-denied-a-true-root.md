# 101. Peers on backups denied a true root

## How it showed

Six of seven validators were restored from backups, and could not reach the seventh. One was told the latest root and then an earlier one, and refused the latest.

## Cause

That of [bug 93](93-a-stale-majority-denies-a-true-root.md). The inquiry passed over peers whose tips were before the node's own root, but these had reached it.

## Fix

That of bug 93.

## Tests

`a_true_root_is_not_given_up_on_the_word_of_peers_that_were_restored_from_backups`.

## Cost

That of bug 93.

## Failed tries

None.

## Review

An independent review read the fix with that of bug 93, and found nothing.
