# Bug 1496: a transport misses old equivocations

- **Found by** a reading of the documented limits against promise 2 ([bug 847](847-the-documents-contradicted-each-other.md)). It was reproduced only in virtual time.
- **Seen:** A transport reports an equivocation only while its slot is recent, so it misses one that shows later, or during a long absence.
- **Cause:** It has no disk, and takes no evidence of a slot that is long over (E3; `crates/broadcast/src/standalone/evidence.rs`).
- **Fix in part:** A transport takes evidence of any slot whose leader it knows. A witness stays for 15 s from its arrival, or while its slot is recent. Proofs stay until there are over 1,024 old ones, and then the key with
  the most loses its earliest. Its evidence up to that slot is then refused, so nothing is reported over and over. Polls go back as far as the node has epochs or openings, so a node that was away gets what it missed.
- **Cost:** 3 MB of memory. Old proofs are adopted at ten a second. The sender's ration pays for an old shred, or one member could replay the history on every signer's ration.
  A restarted transport reports its peers' old proofs again. Full nodes go on offering those that it has dropped, four in answer to each poll.
- **What is left:** Versions that come over 15 s apart, unless both come while the slot is recent; slots whose leader is forgotten; and old proofs beyond those bounds.
  No fix can remove that without a disk. A witness has the leader's signature, which no node can make again, and the leader chooses later which slot to sign twice. So each of an endless
  number of slots may be needed, and memory holds only so many. Longer times would only move the bound. A full node in the cluster does keep the witnesses, and transports now take its proofs.
- **Tests:** `versions_that_come_long_after_their_slot_are_reported`, which was expected to fail, `a_node_that_was_cut_off_or_down_for_long_gets_the_proof`, and
  `old_proofs_are_rationed_and_none_is_reported_twice_although_only_1024_are_kept`. `versions_of_an_old_slot_are_reported_if_they_come_within_15_s_of_each_other` has the bound. A transport is outside [the rule for evidence](../the-last-witness.md), which needs a disk.

## Delivered versions

An independent check of the record showed that a transport gave its client two versions 40 s apart, and no proof. The argument above does not cover that: the node had the room, and dropped the witness for its age.

A transport now keeps a shred of the last set of each of its latest 16,384 delivered blocks, whatever their age. Only a delivery pushes one out, and no ration applies to the proof. If the slot's leader is unknown, the proof is reported as unconfirmed,
and again once the leader is named. The tests are `two_versions_that_a_node_has_delivered_are_reported_however_far_apart` and `two_delivered_versions_of_a_slot_whose_leader_is_unknown_are_reported_and_later_confirmed`.

That costs up to 29 MB. Keeping only the headers of older blocks was weighed, but a proof needs a shred of each version. Versions with a restart or more blocks between them are still missed.
