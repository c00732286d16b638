# 80. The proof of a skipped slot does not reach every node

## How it showed

Slots follow consensus. Two of seven nodes opened a slot and had its proof, and the slot was skipped. The others never reported it. And a node that three hostile peers
had given another key's two versions of such a slot did not report the leader's.

A third way came to light later. The leader of a skipped slot waited until the nodes had forgotten its opening, and only then sent its second version. Nobody reported that.

## Cause

Only the client's opening says that a slot took place, and who led it. A node that was away gets no opening, a restart forgets it, and a skipped slot leaves no block.
And a slot had room for one proof.

## Fix

All three cases are fixed, and so are two that were found later.

- Proofs are kept, told and voided by slot and signer. A status request lists only slots, so each one leaves out a random slot whose leader is unknown, and the peer
  offers its proof of that slot again.
- The signer has shown that it is not honest, so its stake is part of the third that may be hostile. If the peers that vouch have over a third together with it, one of them is honest.
- A node that is left with only witnesses of a slot notes on disk who led it. The note admits a later proof against that key, and against no other.
- So does a node whose client opens a slot, [at once](128-a-stop-lost-the-notes-of-skipped-slots.md), so that no restart forgets it. With a note, one peer's proof is enough.
- A proof against a listed leader is taken from any one peer but that leader, once the root has passed its slot, and within the ration of old proofs.

## What is left

A proof against a key with stake now reaches every node, as unconfirmed where its leader is unknown. The argument below still holds for a signer that has no stake in any epoch of the node's, which is listed as bug 1498.
`a_node_without_a_slots_epoch_gets_the_proof_that_a_third_of_the_stake_has` shows that, and is expected to fail.

Let the peers `V` that have the proof and its signer `S` hold a third of the stake or less. Take a node that never knew the slot's leader, in two runs.

1. `S` led the slot and signed twice. Only `V` opened the slot, and they are honest.
2. `S` and `V` are hostile, which the threat model allows in full. `S` signed twice in a slot that it did not lead, or in a gap of the numbering. `V` do as in the first run.

The node gets the same calls and the same packets in both. If it reports in the first, it reports in the second, and under a third of the stake can then have a key accused that
did not lead, and can fill every gap with proofs that are kept for ever. So the rule reports in exactly the cases in which that cannot happen.

An engine that skips a view only on the votes of two thirds of the stake has had over a third of honest stake open it. Each of them notes the leader, and then
takes the proof from one peer. So does a node whose client opens the slot later.

The argument holds only where the node cannot tell the leader. For listed leaders it protected a bound that did not exist: an independent tester, on real processes, had a leader with 1/3001 of the stake
get 200 proofs kept in a gap on its own word, by making up ancestors. So the ration is the only bound there, and the report no longer gives way to it.

A note can still be lost with a restart: within a sync of its opening, or if it waits in memory because the disk has been full since before the first note, or for over 3,500 skipped slots.

## Tests

In `unproved_versions.rs`: `the_proof_of_a_skipped_slot_that_few_nodes_have_opened_reaches_every_node`,
`a_third_of_the_stake_cannot_keep_the_true_leader_of_a_skipped_slot_from_being_reported`, `a_node_that_has_another_keys_proof_of_a_skipped_slot_still_asks_for_the_leaders` and
`a_second_version_of_a_skipped_slot_is_reported_although_every_node_has_forgotten_the_opening`.

`the_proof_of_a_skipped_slot_that_one_node_of_seven_has_opened_reaches_every_node` is the first run, and
`under_a_third_of_the_stake_has_no_proof_confirmed_for_a_slot_whose_leader_is_unknown` is the second. Both pass, since such a proof is told as unconfirmed.
`a_skipped_slot_is_reported_although_every_node_restarted_before_its_root_passed_it` has lost its mark. Listed leaders have
`the_proof_against_a_listed_leader_reaches_every_node_although_one_has_opened_its_slot` and `a_listed_leader_and_an_accomplice_fill_the_gaps_no_faster_than_the_ration`.
The notes of skipped slots have `a_skipped_slot_is_reported_although_one_node_had_a_version_and_all_have_forgotten_the_opening` and
`a_slot_that_was_opened_after_the_root_had_passed_it_or_on_a_full_disk_is_noted_too`.

The store's contract had a rule that a proof replaces that of another signer. It now demands that both are kept, and that voiding one leaves the other.

## Cost

`proof_voided` names a signer. A node that has a proof of a slot whose leader it cannot tell is sent one proof that it has about once a second.
Bug 128 gives the cost of the notes. A proof of a passed slot that lacks enough vouchers now costs a query of the store, within its sender's budget.
A listed leader with an accomplice, which may be a second key of its own, can have ten true proofs against itself kept each second, at 8 kB each, without making up blocks.

## Failed tries

With the signer's stake counted, `a_listed_leader_cannot_fill_the_gaps_in_the_numbering_with_proofs` failed. One node of four took a proof of slot 0, which was live only because its root
lagged, and its word was now enough for the others. A node no longer takes one peer's proof of a slot that its client has jumped far over.

Two designs were weighed, and not built. Taking any one peer's proof against any key with stake lets a single validator fill the gaps at every node. An allowance for each
key stops that, but a leader can spend its own allowance on gaps before it cheats.

## Review

An independent review read the rules for adopting a proof, and the one for jumped slots, and found no way to a wrong proof for under a third of the stake. It built the fix
that was left to try, the note of every skipped slot's leader. A note did not yet admit a peer's proof, and does now.

The argument of the two runs holds. What it shows is that a report cannot be had together with a bound on the proofs that are kept, and with "only against a leader". If leaders are
listed, only the bound is at stake. The known issue spoke of a leader whom the node cannot tell, but it holds for a listed leader of an unopened slot too, and says so now.
The review also found the restart before the root, which was fixed later. It checked the changed rule of the store's contract: the old one demanded the very loss that was the bug, and the new one is stricter.

## A signer that the node has never heard of

An independent review of the promises listed what was left: a node without the slot's epoch refused a proof whose signer has no stake in its own epochs, since anybody can make up such a key.
It now takes the proof, as unconfirmed, once members with over a third of the stake have offered it. One of those is honest. The test is
`a_node_without_a_slots_epoch_takes_its_proof_from_over_a_third_of_the_stake_and_from_no_less`. By arithmetic, each such proof takes some 800 polls among 2,000 equal stakes.

A follower hears only its upstreams, so it takes each one's word for 1,024 such proofs, and one more every ten minutes. The proofs are true, and are told as unconfirmed.
That costs about 3 MB for each hostile upstream and restart, and 32 times that if it is not pinned and changes its key. The test is `a_follower_without_a_slots_epoch_takes_its_proof`, which was expected to fail.
