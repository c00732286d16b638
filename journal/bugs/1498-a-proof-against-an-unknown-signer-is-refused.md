# Bug 1498: a proof against an unknown signer is refused (a limit)

- **Found by** a reading of the documented limits against promise 2 ([bug 847](847-the-documents-contradicted-each-other.md)). It was reproduced only in virtual time.
- **Seen:** A node that does not know who led a slot, and has no epoch that gives the signer stake, takes a true proof only from over a third of the stake, or from its upstreams.
- **Cause:** Anyone can make up a key and sign twice with it, and such a node cannot tell that from a leader's proof (E2).
- **Failed try:** Each member with stake got the ration that a follower gives an upstream. Both marked tests then passed. But one member sent one node proofs against 1,000 made-up keys, and all six nodes kept all of them, for ever.
  Honest nodes pass such proofs on, and so spend their own rations on them. A true proof would then be refused as before. That was undone. It also failed
  `a_node_without_a_slots_epoch_takes_its_proof_from_over_a_third_of_the_stake_and_from_no_less` and `a_joiner_gets_and_keeps_the_proof_of_a_skipped_slot_whose_epoch_it_lacks`.
- **Why no fix is possible:** Take two runs. In one, an honest member offers proofs against any number of former leaders, of epochs that the node lacks. In the other, a hostile member has made those keys up.
  The node gets the same packets in both, since only its client can give it an epoch. If it keeps all the proofs in the first run, a single member fills its disk in the second.
  Once its client gives it the epoch, it takes the proof from one peer.
- **Tests:** `nodes_take_a_proof_from_its_single_holder_once_they_are_given_the_slots_epoch`, and
  `a_node_without_a_slots_epoch_takes_its_proof_from_over_a_third_of_the_stake_and_from_no_less`, of which the second marked test was the negation.
