# 80. The proof of a skipped slot does not reach every node

## How it showed

Slots follow consensus. Two of seven nodes opened a slot and had its proof, and the slot was skipped. The others never reported it. And a node that three hostile peers
had given another key's two versions of such a slot did not report the leader's.

A third way came to light later. The leader of a skipped slot waited until the nodes had forgotten its opening, and only then sent its second version. Nobody reported that.

## Cause

Only the client's opening says that a slot took place, and who led it. A node that was away gets no opening, a restart forgets it, and a skipped slot leaves no block.
And a slot had room for one proof.

## Fix

All three cases are fixed, and a smaller one is open.

- Proofs are kept, told and voided by slot and signer. A status request lists only slots, so each one leaves out a random slot whose leader is unknown, and the peer
  offers its proof of that slot again.
- The signer has shown that it is not honest, so its stake is part of the third that may be hostile. If the peers that vouch have over a third together with it, one of them is honest.
- A node that is left with only witnesses of a slot notes on disk who led it. The note admits a later proof against that key, and against no other.

## What is left

Let the peers `V` that have the proof and its signer `S` hold a third of the stake or less. Take a node that never knew the slot's leader, in two runs.

1. `S` led the slot and signed twice. Only `V` opened the slot, and they are honest.
2. `S` and `V` are hostile, which the threat model allows in full. `S` signed twice in a slot that it did not lead, or in a gap of the numbering. `V` do as in the first run.

The node gets the same calls and the same packets in both. If it reports in the first, it reports in the second, and under a third of the stake can then have a key accused that
did not lead, and can fill every gap with proofs that are kept for ever. So the rule reports in exactly the cases in which that cannot happen.

An engine that skips a view only on the votes of two thirds of the stake has had over a third of honest stake open it. They have the proof, or a witness and a note, if the leader's
first version reached them. A client that opens the slot gets the proof from one peer.

The argument does not cover a slot that many opened, if an unfinished version reached few of them, and the second came after the rest had forgotten the opening. One fix is left
to try for that: to note the leader of every opened slot that is skipped, which would cost a file and its syncs for each.

## Tests

In `unproved_versions.rs`: `the_proof_of_a_skipped_slot_that_few_nodes_have_opened_reaches_every_node`,
`a_third_of_the_stake_cannot_keep_the_true_leader_of_a_skipped_slot_from_being_reported`, `a_node_that_has_another_keys_proof_of_a_skipped_slot_still_asks_for_the_leaders` and
`a_second_version_of_a_skipped_slot_is_reported_although_every_node_has_forgotten_the_opening`.

`the_proof_of_a_skipped_slot_that_one_node_of_seven_has_opened_reaches_every_node` is expected to fail. It is the first run, and
`under_a_third_of_the_stake_has_no_proof_adopted_for_a_slot_whose_leader_is_unknown` is the second.
`a_skipped_slot_is_reported_although_one_node_had_a_version_and_all_have_forgotten_the_opening` is expected to fail too.

The store's contract had a rule that a proof replaces that of another signer. It now demands that both are kept, and that voiding one leaves the other.

## Cost

`proof_voided` names a signer. A node that has a proof of a slot whose leader it cannot tell is sent one proof that it has with each poll, twice a second.
A note is an empty file for ever, and takes two syncs or more. It is written only if slots follow consensus, or the node has several epochs.

## Failed tries

With the signer's stake counted, `a_listed_leader_cannot_fill_the_gaps_in_the_numbering_with_proofs` failed. One node of four took a proof of slot 0, which was live only because its root
lagged, and its word was now enough for the others. A node no longer takes one peer's proof of a slot that its client has jumped far over.

Two designs were weighed, and not built. Taking any one peer's proof against any key with stake lets a single validator fill the gaps at every node. An allowance for each
key stops that, but a leader can spend its own allowance on gaps before it cheats.
