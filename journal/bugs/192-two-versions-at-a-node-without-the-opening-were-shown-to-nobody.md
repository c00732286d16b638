# 192. Two versions at a node without the opening were shown to nobody

## How it showed

Slots follow consensus, and leaders are not listed. A node that was cut off with the leader completed two versions by their ids, and never opened the slot. Its peers had opened it, and never got a proof.
Found by an independent tester of the core, on real processes.

## Cause

The node cannot tell the leader, so it cannot adopt its proof. Sending both shreds as kind `0x22` would be its word that their signer led the slot (E2), so it sent neither.

## Fix

Whenever it would show the slot, it sends both as kind `0x21`, which says nothing. A peer pairs unasked shreds of that kind like halves, and adopts the proof if it knows or has noted the leader.
The first node then gets it back by the rules of [bug 80](80-the-leader-of-a-skipped-slot-is-unknown.md).

An upstream takes no such shred from a follower. It need not, since the follower's blocks have come from its upstreams.

## Tests

In `unproved_versions.rs`: `two_versions_at_a_node_that_has_not_opened_their_slot_reach_those_that_have` and `a_node_that_cannot_tell_the_leader_does_not_vouch_for_the_two_versions_that_it_shows`.

## Cost

Two shreds in such a slot's turn, until the node has the proof, which may be never. A late answer is compared with its slot's sets in memory, and takes one of its sender's four places for halves.

## Failed tries

None. Showing one rival in each turn was weighed. Packets can be delayed or replayed, so a peer could still pair the two, and take them for the node's word. A kind of its own would have changed the wire format.
