# 95. An old, true proof was voided

## How it showed

A review read it in the code, and a test then showed it. A node that lacked a past epoch had a proof against the key that signed a slot's rooted block. Once that
block had left its memory, which holds the latest 4,096, a restart deleted the proof.

## Cause

A restart and a late epoch judge the proofs. Without the rooted block in memory they went by the epochs alone, although the node's last epoch may run on beyond
its true end. If slots follow consensus, that began with the change that voids a proof whose signer has no stake ([bug 19](19-no-proof-without-a-known-leader.md)).

## Fix

Before it voids the proof of such a slot, the node asks its store who signed the rooted block. An epoch is written only after the answer, so `proof_voided` still
comes before the epoch is confirmed.

At first the epochs still decided if the store could not read that part of the chain's index, since it gave the same answer as for a skipped slot. It now says that it cannot tell.
The proof then stays, the epoch is confirmed, and each sweep asks again. If the page needs the archive, the archiver is asked to rebuild it.

## Tests

`a_restart_keeps_the_proof_against_a_rooted_block_that_has_left_memory`, and for the order of the events
`a_late_epoch_voids_the_proof_of_a_long_skipped_slot_before_it_is_confirmed`. For the unreadable index: `a_restart_keeps_a_true_proof_although_the_index_of_the_chain_cannot_be_read`,
`a_false_proof_is_voided_once_the_index_of_the_chain_can_be_read_again`, and the store's `a_rooted_block_whose_link_cannot_be_read_is_not_taken_for_a_skipped_slot`.

## Cost

One search of the chain's index for each such proof, at each start and each epoch that covers its slot, and one for each proof of an old slot that a peer sends.
While the index cannot be read, new proofs of its slots wait, and a false one may be voided after its epoch is confirmed.

## Failed tries

None.

## Review

An independent review tried to break the first part, which asks the store before a proof is voided. It found two faults, both fixed.

- The store was asked before voiding, but not before adopting. A node that lacked the epoch of a rooted block that had left memory adopted a proof against the key that its
  own epoch named, and refused the true one. `a_proof_is_judged_by_a_rooted_block_that_has_left_memory_and_not_by_the_wrong_epoch` shows both.
- It took no bad sector to void a true proof. The store's reader also gives up while a damaged page is being rebuilt, and that too passed for a skipped slot.

A second review read the handling of an unreadable index, from the store's answer to the next sweep, and found nothing more.
