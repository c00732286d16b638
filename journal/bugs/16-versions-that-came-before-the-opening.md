# 16. Two versions that came before the opening were never compared

## How it showed

Nodes awaited two ids of a slot, completed both, opened the slot, and reported nothing. They even ignored the whole proof from a peer.

## Cause

Versions were compared only when a new set came and its leader was known. A half whose header was in memory was dropped unread.

## Fix

An opening or an epoch has the versions of its slots compared ([bug 15](15-a-pruned-version-was-forgotten.md)). A half is dropped as known only if nothing in memory conflicts with it.

## Tests

In `unproved_versions.rs`: `two_versions_that_came_by_their_ids_are_reported_once_their_slot_is_opened` and
`a_node_that_has_both_halves_of_a_proof_in_memory_still_adopts_it`.

## Cost

One query of the store, only for a slot with more than one version.

## Failed tries

None.

## Review

An independent review read the fix for other orders of arrival, restarts and replays, and found nothing beyond what [bug 15](15-a-pruned-version-was-forgotten.md) lists.
