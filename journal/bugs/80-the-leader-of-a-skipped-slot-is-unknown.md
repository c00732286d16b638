# 80. The proof of a skipped slot does not reach every node

## How it showed

Slots follow consensus. Two of seven nodes opened a slot and had its proof, and the slot was skipped. The others never reported it. And a node that three hostile peers
had given another key's two versions of such a slot did not report the leader's.

## Cause

Only the client's opening says that a slot took place, and who led it. A node that was away gets no opening, and a skipped slot leaves no block.

## Fix

Open. No rule can give all of these at once:

1. The leader's proof of every skipped slot is reported, even if one peer has it.
2. Every report is true, whatever the peers do.
3. A validator cannot fill the gaps in the numbering with proofs, which are kept for ever.

Let a validator sign twice in each of a million skipped numbers, and let one peer send those proofs. The node sees the same packets whether that validator led all of
those slots, one of them, or none. By 1 it must keep every one, which breaks 3. By 2 it must call none of the signers a leader.

So the node keeps 2 always, by the mark `leader_unknown` ([bug 19](19-no-proof-without-a-known-leader.md)). It keeps 3, and gives 1 up where no more than a third of the stake has the
proof. With over a third hostile, only the ration of ten proofs a second is left of 3, and another key's proof can take the slot's one place until the slot is opened.

That last part could be mended, by keeping a proof for each slot and signer. It has not been tried. It changes the status request, which lists slots, and `proof_voided`, and
that much hostile stake can stop the ledger anyway.

## Tests

In `unproved_versions.rs`, both expected to fail: `the_proof_of_a_skipped_slot_that_few_nodes_have_opened_reaches_every_node` and
`a_third_of_the_stake_cannot_keep_the_true_leader_of_a_skipped_slot_from_being_reported`.

## Cost

None.

## Failed tries

Two designs were weighed, and not built. Taking any one peer's proof against any key with stake lets a single validator fill the gaps at every node, and take the leader's
place. An allowance for each key stops the first, but a leader can spend its own allowance on gaps before it cheats.
