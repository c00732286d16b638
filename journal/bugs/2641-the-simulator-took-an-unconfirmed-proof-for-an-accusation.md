# 2641. The simulator took an unconfirmed proof for an accusation

It was a false alarm, and no fault of a node.

- **Seen:** seed 2048 of `kestrel sim --explore` failed under consensus with "reported equivocation, but the slot's true leader signed neither version".
- **Cause:** a node that had just been given a late epoch, and not yet the slot's leader, stored a proof against a usurper with stake. It told its client `UnconfirmedProof`, as E2 says, and never `Equivocation`.
  The simulator's client then found that proof in the store, and recorded it as an equivocation that the node had reported.
- **Fix:** it leaves out a stored proof against another than the leader, if the node has told that very one as unconfirmed. Any other such proof still fails the run, and so does any `Equivocation` against a usurper.
- **Test:** `a_proof_against_a_usurper_that_is_told_as_unconfirmed_is_no_false_accusation`.
