# 18. Versions that one node each had completed never met

## How it showed

The leader gave each version to one node of 100, 2.8 s into the slot. Two of five such slots were never reported.

## Cause

Each of the two showed its block to four peers, and a peer that had no block of the slot did nothing with the shred.

## Fix

A node that is shown the last shred of a recent block which it never held checks its signature, keeps it as a witness, and shows it on to four
peers. It does so once in each slot, and only if the slot is no gap in the numbering. Each version thus reaches nearly every node, and no block is fetched for it.

## Tests

In `unproved_versions.rs`: `versions_that_only_one_honest_node_each_has_completed_are_reported`.

## Cost

At most one signature check and four packets in each slot, at a node that lacks the block.

## Failed tries

None.

## Review

An independent review read the fix for other orders of arrival, restarts and replays, and found nothing beyond what [bug 15](15-a-pruned-version-was-forgotten.md) lists.
