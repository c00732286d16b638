# 1302. Ending a fixed set unconfirmed a proof

**Seen** on real processes, by an independent test of the core. A leader of a fixed set signed a slot twice, the slot was skipped, and a node told `equivocation`.
The operator then gave the validator file a `last_slot`. Once the root was 64 epochs further on, `ListProofs` gave the proof without `leader_confirmed`.

**Cause.** The node noted who led the slot of a proof or a witness only if it might forget that, and took a fixed set to last for ever.

**Fix.** A set gets its end only by a restart, and a start now notes the leader of each proof that lacks a note. Older witnesses are [bug 1394](1394-older-witnesses-get-their-notes-late.md).

**Failed try.** Noting leaders always doubled the writes of old proofs, and failed `old_proofs_do_not_hold_up_a_new_block_on_a_slow_disk`.

**Tests.** `the_leaders_of_proofs_and_witnesses_are_noted_once_a_fixed_set_has_an_end`, and `just bugs -k 1302`, which failed without the fix.

**Cost.** Unless the set is fixed, a start looks up the note of every proof.
