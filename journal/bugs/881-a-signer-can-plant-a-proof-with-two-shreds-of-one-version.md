# 881. A signer could plant a proof whose two shreds are of one version

**Seen** by reading, after the fix of bug 768.

**Cause.** A half is a header and any shred that does not conflict with it, and a node kept the first proof that it got.

**Fix.** A proof whose shreds do not conflict themselves is *weak*. A node that has one goes on keeping, comparing and showing the slot's witnesses, and replaces it by any proof that is not weak.
It sometimes leaves the slot out of its polls, as it does for an unconfirmed proof, so the wire format stays. A comparison now tries the sets that have whole shreds first.

One weak proof does not replace another. A receiver cannot rank them, since set 0 is of both versions if they share it, and only the headers between would show that. So a planted proof stays where no two whole shreds
that nodes have kept conflict. Two complete versions always leave such a pair. Refusing weak proofs would let a signer go unreported by releasing only a header.

**Tests.** `a_proof_that_its_signer_has_given_two_shreds_of_one_version_is_replaced_by_a_better_one`, which was expected to fail, and `a_planted_proof_gives_way_after_a_restart_and_at_a_node_that_was_away_and_is_told_once`.

**Cost.** A start reads every proof once. A full node's client is told only of the first proof, and `ListProofs` has the better one.

**Transports.** A transport kept its first proof, and has no list. It now treats a weak proof as a full node does, and reports the better one in a second `equivocation` event.
So a slot has at most two. The guide has always said that any event may come twice.
The tests are `a_planted_proof_does_not_keep_a_better_one_from_the_client`, which was expected to fail, and `a_node_that_was_cut_off_with_a_planted_proof_gets_the_better_one_once`.
