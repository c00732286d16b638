# 17. A node that held both versions lost its one comparison to a budget

## How it showed

A node that had the losing version fetched the final one, and reported nothing. Either a stranger had replayed eight datagrams for 3 s, or the
leader had sent proofs against its own empty old slots.

## Cause

The comparison was charged to the peer that served the shred, and the proof to the ration of old proofs. Neither was tried again.

## Fix

A completion or a prune has the slot compared outside every peer's budget, one slot at a time ([bug 15](15-a-pruned-version-was-forgotten.md)). A
proof of two versions that the node has itself taken is not rationed for its age.

## Tests

In `unproved_versions.rs`: `a_stranger_who_replays_old_shreds_cannot_keep_a_node_from_comparing_two_versions` and
`a_proof_that_a_node_makes_itself_is_not_lost_to_the_ration_of_old_proofs`.

## Cost

One query of the store for each pruned block.

## Failed tries

None.

## Review

An independent review read the fix for other orders of arrival, restarts and replays, and found nothing beyond what [bug 15](15-a-pruned-version-was-forgotten.md) lists.
