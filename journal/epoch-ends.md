# Every epoch has an end

## The problem

An epoch ran on until a node was given the next. So a node that lacked an epoch took a former leader's block, made it its tip, served it and
said that it was ready (bug 326, with default settings, on real processes). The same guess confirmed false proofs (290 and 293). Mending each
guess afterwards had taken setting aside, restoring, vouching, doubting, stored grounds and `is_latest`, and the wrong answer had been given by then.

## The rule

An epoch governs `first_slot` to `last_slot`. Epochs never overlap, and an end only moves later. A validator file without an end is a fixed set.
So `Cluster::signer` is either certain or `None`. One kind of voiding is left: a block that was taken by its id while nobody knew its leader.

It is one change, commit `32eed24f`, and its parts were not measured apart. It removed 780 lines from the sources of `protocol`, `store` and
`testkit`, and added 483, which include extending, the warning and the upgrade. A block no longer waits for its epoch to reach the disk.

## Options

None of the rejected ones was built. They were rejected by argument, and have no numbers.

| question | chosen | rejected, and why |
| --- | --- | --- |
| May a new epoch cut a known one short, if its slots have not begun? | No. | A node that misses the new epoch would go on by the old end, which is bug 326. |
| Does a named root outweigh a known epoch? | No. It still outweighs an opening, which a restart forgets. | A restart would void that completed block, unless vouching stayed. The client contradicts itself there, so the node stays behind. |
| The type of `last_slot` | `Slot`. A missing one reads as `NO_END`, which is refused with the remedy. | With an `Option`, old programs would compile, and fail only at their first epoch. |
| A stored epoch without an end, or one that its successor cut short | It ends at its first slot, until the client extends it. | Ending it where the next stored one begins guesses that none is missing between them. |
| A file without an end, on a folder with epochs | The start is refused. | Inferring the end would leave a file that means a fixed set after the next lost disk. |
| A file with other leaders | It is refused if the folder has a block. | Refusing always would send a typo before the launch to `kestrel recover`. |
| A block that an earlier release set aside | It is removed. Its client was told that it is void. | It would count again as soon as its epoch lost its guessed slots. |
| When to warn | Ten minutes ahead, or in the last tenth of the epoch if that is less. | A fixed time would always warn on a ledger with short epochs. |

## What it costs

- An end that is named too late cannot be taken back. Every node would need a new folder.
- A late client stops its node, with `NoEpoch`.
- An extension sends and stores the whole set again.
- A root whose chain contradicts a known epoch is never refused. It waits, like a root that nobody has.
- A late epoch is compared with the latest 4,096 rooted blocks and with the first in its slots, but not with those between.

## Wrong guesses

- `EpochAdded` names only the first slot, so it cannot confirm an extension: the write of an earlier end would answer the call. The call now waits
  until its own end has left the queue.
- The devnet began by cutting the file's epoch short, at a slot that nobody knows at the launch. Its file now lists the first 1,024 slots of the devnet.
- A test had an honest node serve a block that was too long for its own epoch. That worked only because a start doubted the block and kept it.

## What was run

- A folder that a real `8f3efd57` node wrote, with three endless epochs, a root, a fork and a block that was set aside, before the store was replaced
  by the log. The start was refused until the file had an end. The node then served both blocks, said `NoEpoch`, and led again after one extension.
- `kestrel explore --seed 932600000 --seeds 400`, whose clients now give half of the epochs with too early an end first, and try overlapping ones.
  One failed. In seed 932600310 an epoch confirmed a proof and was lost in a power cut before it reached the disk, and the rooted block
  then confirmed the proof a second time. Both events were true.
- `kestrel sim --explore 300 --seed 932600000`: none failed.
- The audit's 26 tests that match `epoch or a_stolen or outlives or last_moment` passed.

## Tests that changed

Every test with an epoch now names the ends of its file and its epochs. Those that changed more are listed here.

| old name | new name, or what changed |
| --- | --- |
| `a_former_leader_cannot_leave_blocks_or_proofs_in_an_honest_leaders_slots` | `a_node_that_lacks_an_epoch_takes_no_block_of_a_former_leader_and_is_not_ready` |
| `a_late_epoch_may_change_who_led_a_slot_that_the_rooted_chain_skips` | `a_late_epoch_may_name_any_leader_for_a_slot_that_the_rooted_chain_skips` |
| `a_leader_stops_signing_when_a_late_epoch_takes_its_slot` | `a_former_leader_signs_nothing_while_its_epoch_is_late` |
| `a_node_whose_tip_a_late_epoch_voids_is_not_ready_until_it_has_the_true_chain` | `a_node_whose_epoch_is_late_is_not_ready_until_it_has_the_true_chain` |
| `an_epoch_drops_no_proof_and_the_loose_sets_only_of_slots_that_change_hands` | `an_epoch_drops_no_proof_and_no_loose_set_of_the_slots_before_it` |
| `a_slot_can_be_opened_again_once_a_late_epoch_has_removed_the_leader_that_was_named` | `a_slot_cannot_be_opened_for_a_former_leader_while_its_epoch_is_late` |
| `a_slot_that_is_opened_again_for_another_leader_gets_a_new_verdict` | `a_slot_that_is_opened_after_its_block_was_voided_gets_a_new_verdict` |
| `shreds_that_come_before_a_slot_is_opened_again_are_kept` | `shreds_that_come_between_a_voiding_and_the_opening_are_kept` |
| `a_slot_whose_only_block_a_late_epoch_voids_is_missing_at_its_deadline_or_at_once` | The same without `_or_at_once`: a slot cannot be opened before its epoch. |
| `a_block_that_is_voided_while_it_is_being_mended_can_still_be_rooted` | `a_block_whose_epoch_comes_while_it_is_being_mended_can_still_be_rooted` |
| `a_block_that_is_voided_while_it_is_being_mended_and_is_then_rooted_is_not_hidden_for_ever`, `a_voided_block_that_the_root_has_passed_stays_hidden_until_it_is_pruned_through_a_restart` | `a_block_that_is_voided_while_it_is_mended_stays_gone_whenever_the_node_crashes` |
| `a_corrected_validator_file_voids_the_blocks_of_the_wrong_leader`, `a_corrected_validator_file_voids_a_wrong_leaders_block_before_a_root_that_is_being_fetched` | `a_validator_file_with_other_leaders_is_refused_once_the_folder_has_a_block` |
| `a_corrected_validator_file_voids_nothing_in_the_slots_of_a_later_epoch`, `a_corrected_validator_file_voids_no_block_of_an_epoch_that_a_torn_copy_lacks`, `no_later_correction_voids_what_a_start_has_put_in_doubt`, `an_edit_that_changes_no_leader_voids_nothing_of_an_older_torn_copy`, `a_torn_copy_that_is_older_than_a_correction_has_no_rightly_signed_block_voided`, `a_correction_on_a_torn_copy_voids_what_the_file_let_in_and_nothing_that_an_epoch_or_a_root_did`, `a_correction_voids_no_block_for_its_length_if_a_torn_copy_lacks_the_epoch_that_allows_that` | `an_edit_of_the_validator_file_is_refused_or_else_voids_nothing_of_a_torn_copy`. Its edit of `last_slot` is to 2 and not to 1000, which would now be a false claim of the other epochs' slots. |
| `an_open_epoch_voids_without_the_clients_word_only_what_no_later_epoch_could_make_final`, `an_open_epoch_voids_a_later_block_only_once_the_client_says_that_it_is_the_latest`, `an_open_epoch_voids_a_later_block_only_if_it_is_said_to_be_the_latest` | `no_epoch_can_take_a_slot_from_a_fixed_set_or_from_another_epoch`, `each_refusal_of_an_epoch_says_how_to_end_it` |
| `a_rooted_block_whose_epoch_may_be_lacking_draws_only_a_warning` | `a_rooted_blocks_signer_is_judged_only_by_an_epoch_that_governs_its_slot` |
| `a_node_whose_epoch_is_late_is_deceived_by_a_former_leader_only_until_the_epoch_comes` | `a_node_whose_epoch_is_late_is_never_deceived_by_a_former_leader` |
| `a_former_leaders_block_is_wrong_once_the_node_has_the_epoch`, `at_the_instant_when_the_epoch_comes_the_order_of_the_record_decides`, `a_former_leaders_block_must_be_voided_and_is_never_taken_beyond_a_named_last_slot` | `a_former_leaders_block_is_wrong_whether_or_not_the_node_has_the_epoch_or_voids_it` |
| the other tests of a late epoch in `epochs.rs`, `missing_epochs.rs` and `consensus_slots.rs`, and the audit's `clashes` | The node gets the block by its id, since nothing else brings it. `a_former_leader_cannot_finish_after_a_late_epoch_a_block_that_it_began_before` and `a_node_that_is_behind_can_be_given_past_epochs_whatever_former_leaders_send_it` assert that it is never taken. |
| the tests of a torn copy, `a_start_that_was_replaced_on_its_way_to_the_disk_can_still_be_rooted` | The blocks count throughout, where they were hidden or voided. The copy with an older state has the right epoch, since no root outweighs a wrong one. |
| `opening_a_rooted_slot_for_the_wrong_leader_does_not_get_the_right_epoch_refused` | The late call is an extension. |
| `founders.rs` | The founders' reason is `NoEpoch`, where it was `Unconfirmed` or `NotReady`. |
| `misled_followers.rs` | A node that is to refuse the true leader has its first epoch extended by mistake. |
| `what_a_thief_did_is_not_held_against_the_new_transport_key` | The new key comes with slot 3, and not with slot 1 afterwards. |
| `a_proposal_does_not_count_if_it_is_larger_than_its_epoch_allows` | The node that serves the long block lacks its epoch. |
| the audit's `needs_one_epoch` | Both cases have ends, and differ in their order. |
| tests on real nodes that began an epoch some slots from now | Most begin it at a fixed slot, which the file names. |

These went, since nothing is set aside, restored or vouched for, and no epoch lacks an end:

- `a_named_root_restores_the_blocks_that_an_epoch_has_voided_without_any_peer`
- `a_named_root_restores_the_blocks_that_are_set_aside_although_the_disk_stays_full`
- `a_block_that_is_ruled_out_again_while_it_is_being_restored_stays_voided`
- `a_block_that_is_ruled_out_again_before_it_is_restored_stays_voided_whenever_the_node_crashes`
- `a_voided_block_does_not_count_again_when_its_mark_is_lost`
- `a_voided_block_before_the_start_stays_hidden_until_filling_in_shows_it_to_be_final`
- `a_node_forgets_what_it_has_vouched_for_once_that_is_rooted`
- `a_block_that_was_set_aside_and_lost_has_no_mark_once_it_is_fetched_again`
- `a_block_that_is_fetched_again_has_lost_its_mark_by_the_time_it_is_told_complete`
- `a_byte_stream_gives_a_block_that_an_epoch_restores`
- `it_passes_what_is_set_aside_or_vouched_for_although_another_key_leads`
- `no_other_key_is_accused_in_an_opened_slot_of_a_forgotten_epoch_that_listed_leaders_and_had_no_end`
- of the store's contract: `a_block_that_is_set_aside_keeps_its_bytes_until_it_is_restored_or_pruned`, `writing_a_block_erases_its_mark_and_no_other`
  and `what_let_a_block_in_is_kept_with_it`
