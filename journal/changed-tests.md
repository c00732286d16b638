# A second reading of the tests that were changed after `f09f8360`

A model that wrote none of these changes compared each with its earlier form. It read them, and ran nothing.
The question was whether a test is as strict as before, or now excuses a failure. "By" is the area of the fixer who made the change.

## Weaker

| test | by | verdict |
| --- | --- | --- |
| `a_node_with_lanes_catches_up_after_its_disk_was_full` | store | Its authors did not list this one. It lost its mark because its two seeds stopped reaching bug 660, before any fix. The store's test covers only the fixed part, so what is still open has just a script marked `sometimes`. |
| `a_node_joins_from_the_cut_in_its_config` | lead | Its workload was changed after it failed once in 24: the peers now restart first. The assertions are the same, but it no longer joins among peers that push live blocks. There a held ancestor moves the start back, as the code intends and D7 now says. So the old test was wrong, but this one covers less. |
| the script of bug 561 | security | It is marked `sometimes`, so neither outcome fails. Its allowance follows the accepted rate, and it passed one run of four with no fix. It cannot prove a later fix. |
| the script of bug 712 | answers | It is marked `sometimes` too. A deterministic test guards the fixed part, but nothing always shows what is left. |

## As strict, with a reservation

| test | by | verdict |
| --- | --- | --- |
| `no_block_is_held_back_on_a_network_that_can_carry_it` | capacity | Unmarked, although its seed passes by chance. It proves nothing about bug 583. The new `stalls_make_no_leader_refuse_a_block` has the stalls. |
| `slow_relays_with_much_stake_make_no_block_late` | capacity | A cut became weather with the loss that the network has anyway. That is the same run if the cut picked no node, which its author checked and the reader did not. |
| `a_term_from_a_release_that_kept_no_record_…` | signing | A new test, which failed once in ten and now gives a floor first. A record that is lost before the log has noted it goes unchecked, but such a host has not been allowed to sign. |
| the search in `backups.rs` | store | A new test, made stricter twice. It still excuses the chain and the proofs if the archive is lost and the copy lacks a file of the index. With damaged objects, it adopts before the second recovery. |
| `a_child_whose_parent_is_kept_out` | evidence | This set-up relied on bug 728, and now relies on what is left of it. The assertions are the same. |
| `a_node_that_knows_neither_the_slot_nor_the_signer_…` | evidence | It demanded bug 80, and now demands the exact opposite. Its bound has moved to a new test, where two holders of six are too few and three are enough. |
| the explorer's `recover` | disk | A new excuse, but a narrow one: it formats after `NoSegments` only if the image has no segment and nothing has moved. No block is then left to recover. |
| the fuzzer's judge | security | It allows more, as I8 demands: a leader's block may be voided if its sets add up to more than the cluster's largest block. It does not demand the voiding. |

## As strict, or stricter

| test | by | verdict |
| --- | --- | --- |
| the script of bug 762 | store | It accepts a later root only if the harness made it final and the recovery printed it. An earlier one fails. |
| `an_object_that_was_copied_into_a_folder_…` | store | It checks `get_into`, with which the store reads an object back before it removes a segment. |
| `the_root_and_a_few_forks_stay_local_…` | store | It demanded bug 743. The old assertions stand at a limit with room, and three limits must be kept. |
| the explorer's `archive` | store | It looks for moves whenever a file has gone, also if the folder's size is the same. |
| `a_cut_outlives_a_kill_…` | answers | The same five roots, in an exact order. The old order was bug 721. |
| `the_missing_slots_of_a_dead_lane_…` | answers | One more call orders the event before the read. The bound is the same. |
| the explorer's `name_root` | answers | A cut behind the root is judged as a root. The model then keeps demanding the true start. |
| `a_commands_wait_ends_although_its_node_is_paused` | clients | Exact exit codes, as the operations guide gives them. |
| `a_takeover_that_could_not_work_…` | signing | It waited for bug 789, and now forbids it. |
| `a_handover_is_finished_after_both_hosts_have_restarted_…` | signing | Two steps are swapped, since their order was bug 944. `outlives_force` has the refusal during a pending handover. |
| `peers_that_hold_their_answers_back_…` | capacity | The inverted assertion demanded bug 779. `after_harm_only_a_delay_of_the_whole_panel_is_a_queue` checks both sides of the old bound. |
| `the_summary_says_how_few_blocks_timeliness_held_for` | capacity | The same assertions, with a fault that the stricter checker still excuses. |
| `assert_no_limit` and `share_delivered` | capacity | A change of unit, from a lane's part to the whole. The bounds on the whole are the same. |
| `Loaded`, in the readers' tests | security | It lists a second validator. No assertion has changed. |
