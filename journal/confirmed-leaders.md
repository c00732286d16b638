# A proof says only that a key signed twice

## The problem

A proof was stored with a verdict on who led its slot. That verdict often rested on a guess: an epoch without an end, or the word of a third of the stake. Each wrong guess then needed
a way back, so proofs could be voided, doubted, set aside and barred, each with marks on disk. That group had 41 bugs, of which fixes made 11. Five were open, and all gave wrong answers: 80, 85, 210, 290 and 293.

## What was built

A proof is true for ever, and has no verdict. One function works out a slot's confirmed leader from its rooted block, or else its epoch or opening, or else the node's note. Events, replays and
`ListProofs` all use it. It relies on every epoch having an end.

| question | options | choice, and why |
| --- | --- | --- |
| Is a proof taken against a staked key that is known not to have led? | take it as unconfirmed; refuse it | Refuse it. That is no guess, and no promise is about such a key. Taking it would let any staked key cost every node ten proofs a second, about 2.6 GB a day, even in a fixed set on the clock. Now that is possible only in slots whose leader the node does not know. |
| Which event carries what? | a new event for all proofs; a new one only for the unconfirmed | The second. `equivocation` now always means that the leader signed twice, so an old client keeps working and is never wrong. It skips `unconfirmed_proof` as an unknown kind. |
| What does an old client see in `ListProofs`? | only confirmed proofs, unless it asks; `leader_unknown` as the opposite of `leader_confirmed` | The second, which takes one line and hides nothing. |
| How does a client learn that a proof has become confirmed? | by listing again; by an event | Both. A root, an epoch or an opening has the store read the proof again, and `equivocation` follows. |
| Does a confirmed proof stay so once its epoch is forgotten? | no; note the leader | The leader is noted before the event. A note is a fact about a slot, and is never a guess. |

A proof against another key must not hide the leader's. So only a confirmed proof ends the comparing of a slot, and a peer offers its confirmed proof before any other of the slot.

## What failed, and wrong guesses

- The first version wrote a note for every confirmed proof, at once. That went past the queue which paces old proofs, and `old_proofs_do_not_hold_up_a_new_block_on_a_slow_disk` failed. A note now goes with its proof, and a fixed set on the clock needs none.
- A late confirmation was told before its note was durable. The explorer's new rule, "confirms a proof twice", showed that after a power cut. The event now waits for the note.
- That rule also fired when a backup from between the two events was restored (seed 7000690). Telling again is right there, so the model now forgets, at a start, the confirmations that the disk has lost.
- I expected `leader_confirmed` to need no help from the store at a start. Without asking it, a client that opens an old slot again would hear of its proof twice.

## What it costs

A listed leader no longer needs an accomplice to have true proofs against itself kept in the gaps of the numbering. The ration of ten a second is the same.

## Tests

These keep their faults, and assert the new promise.

| old name | now |
| --- | --- |
| `with_every_peer_hostile_no_proof_is_kept_against_a_key_that_did_not_lead` (85) | `with_every_peer_hostile_no_equivocation_is_reported_of_a_key_that_did_not_lead` |
| `the_word_of_a_key_that_has_signed_twice_counts_for_nothing_whatever_its_stake` | `no_stake_makes_a_key_the_confirmed_leader_of_a_slot_that_it_has_signed_twice` |
| `a_node_that_cannot_tell_the_leader_does_not_vouch_for_the_two_versions_that_it_shows` | `two_versions_by_a_key_that_did_not_lead_are_confirmed_nowhere` |
| `under_a_third_of_the_stake_has_no_proof_adopted_…`, `a_former_leader_gets_no_proof_adopted_…` (two), and the audit's `most_of_the_stake_cannot_have_a_proof_adopted_…` | the same, with `confirmed` for `adopted`. The audit's record of `ListProofs` has only confirmed proofs. Its checker lets the halves of an unconfirmed proof bear their own signer's signature, and does not count them against the leader. |
| `nodes_that_hold_two_versions_by_a_key_that_may_not_lead_do_not_vouch_for_a_proof` | `…_spread_an_unconfirmed_proof` |
| `a_late_epoch_voids_a_proof_whose_leader_is_unknown_if_its_signer_has_no_stake` | `a_late_epoch_neither_confirms_nor_removes_a_proof_whose_signer_has_no_stake_in_it` |
| `a_listed_leader_cannot_fill_the_gaps_in_the_numbering_with_proofs` | `a_listed_leader_that_signs_the_gaps_twice_gets_only_true_proofs_against_itself`; this is weaker |
| `voiding_a_former_leaders_proof_does_not_drop_a_later_one_…` | `a_former_leaders_proof_does_not_hide_a_later_one_…` |
| `an_epoch_drops_the_proofs_and_loose_sets_only_…` | `an_epoch_drops_no_proof_and_the_loose_sets_only_…` |
| `a_proof_against_a_former_leader_is_false_once_the_node_has_the_epoch` | `…_is_false_unless_it_is_told_as_unconfirmed`; the checker is stricter |
| `a_voided_proof_is_told_with_its_signer`; `a_proof_names_its_signer_and_says_whether_the_leader_is_unknown` | `an_unconfirmed_proof_is_told_with_its_signer`; `…_whether_that_is_known_to_have_led` |
| `more_late_epochs_than_are_kept_still_void_…`, `late_epochs_void_a_proof_although_their_client_pauses_…` (290) | `no_former_leader_is_confirmed_however_long_the_client_pauses_between_late_epochs` |
| `a_joiner_tells_its_subscribers_that_it_no_longer_knows_…` (293), `a_joiner_judges_the_proof_of_a_filled_slot_…`, `a_false_proof_is_voided_once_the_index_…`, `a_false_proof_in_a_copy_whose_epochs_are_newer_…`, `a_proof_from_before_the_start_names_no_leader_…` | `a_rooted_block_confirms_the_proof_against_its_signer_even_if_it_is_filled_in` |
| `giving_past_epochs_oldest_first_voids_no_true_proof`, `a_late_epoch_voids_the_proof_of_a_long_skipped_slot_…` | `a_late_epoch_confirms_the_proof_against_its_leader_once_and_removes_neither` |
| `a_proof_stays_in_doubt_through_a_restart_…`, `a_false_proof_does_not_count_although_its_copy_is_older_…`, `no_crash_forgets_the_epoch_of_a_false_proof_…`, `no_crash_forgets_the_validator_files_epoch_…`, `a_joiner_keeps_that_proof_whenever_it_crashes_…`, `a_voided_proof_does_not_count_although_…` (two, 210) | `no_crash_and_no_older_copy_of_the_proofs_changes_who_is_confirmed_once_the_epoch_is_forgotten` |
| `a_proof_that_an_unsaved_epoch_has_let_in_outlasts_every_crash_…` | `a_proof_that_an_unsaved_epoch_has_confirmed_stays_so_through_every_crash_once_it_is_told` |
| `a_true_proof_outlives_a_mistyped_validator_file_and_is_told_again`, `a_corrected_validator_file_voids_a_proof_…` | `a_true_proof_outlives_a_mistyped_validator_file` |
| `an_epoch_that_surely_governs_a_slot_before_the_start_voids_and_bars_…`, `a_joiner_believes_no_peers_against_the_epoch_that_it_starts_in` | `a_node_that_knows_neither_the_slot_nor_the_signer_takes_the_proof_only_once_it_has_the_epoch` |

`a_joiner_gets_and_keeps_the_proof_of_a_skipped_slot_whose_epoch_it_lacks` has moved to `confirmed_leaders.rs`. In `unproved_versions.rs`, "reported" now means either event, and the tests
that waited for `proof_voided` check that the other key stays unconfirmed. `nothing_slips_past_a_late_epoch_…` sends its proof after the epoch, since one from before is now kept.

These went with the marks, vouches and guesses that they tested:
`it_takes_two_validators_with_over_a_third_of_the_stake_to_outweigh_a_joiners_epoch`, `an_open_epoch_still_voids_the_proof_and_the_note_…`, `a_correction_voids_no_proof_that_is_on_the_disk_without_its_epoch`,
`a_proof_whose_epoch_is_forgotten_while_the_chain_cannot_be_read_…`, `a_proof_in_a_new_epoch_does_not_end_the_wait_for_the_late_ones`, `a_leader_that_was_noted_by_the_wrong_epoch_…`,
`a_late_epoch_takes_back_the_note_of_an_opening_…`, `an_old_copy_of_a_proof_that_has_been_voided_or_doubted_…`, `a_proof_that_an_earlier_build_has_voided_and_written_again_still_counts`,
`no_power_cut_leaves_a_proof_without_the_mark_…`, `a_start_marks_the_proofs_…`, `an_upgrade_without_the_list_of_epochs_…` (two), `the_marks_that_an_upgrade_could_not_make_…`, and the contract's
`a_proof_that_is_set_aside_…`, `a_proof_is_in_doubt_…` and `a_proof_keeps_the_mark_that_its_leader_is_unknown`.
