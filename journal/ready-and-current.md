# Readiness is two local facts

## The problem

A node inferred that it had caught up, from surveys of its peers, from its clock and from its upstreams' depths. That made 32 numbered bugs, of which fixes
made at least 11. Nine were open: 29, 207, 231, 257, 273, 292, 317, 319 and 327. They pulled in opposite directions. One bit had to stay true in a halt and turn false at a node that
was left behind, and a wiped node near genesis saw exactly what a new cluster sees.

## What was chosen

`bdfdbdbe` replaces the inference. A node is *ready* once it holds the root that its client has named since it started, and *current* while that root is recent.
It takes 1,417 lines and 22 constants out of `protocol/src`, and adds 421 lines and 3 constants.

| option | result |
| --- | --- |
| Delete only the launch window, and keep the surveys. | Built and not kept. The marked test of 29 passed. 20 others of the 1,005 protocol tests failed, most for want of a call. Two showed a new wrong answer: to spare a new cluster its surveys, a told node was ready before genesis, and so was one whose clock had been set back an hour. It was only a step on the way, so it has no commit of its own. |
| `ready` alone. | Tried before this work: 89 of 721 tests failed, many because a stale node stayed ready. |
| `ready`, and `current` as ready with a recent root. | Chosen, with the additions below. |

Each addition has a test of its own in `currency.rs`. They came from reading the design for its opposite faults, and the variants without them were not built.

| addition | what it prevents |
| --- | --- |
| A root that was named in the last second need not be held, for `current` only. | If consensus names roots before their blocks arrive, `/readyz` would fail in every slot, and a node that always lacks the latest root would never pass. With it, 200 such slots at 15% loss gave no lapse. |
| The age counts from the first naming, and on the clock from the slot's start if that is earlier. | By the slot alone, a slow clock hides a stall (317). By the time since the root moved, a root that took a minute to fetch is young. |
| Calls just after a pause count from its start. | Old calls that waited in a socket would make a node current for a second, however long it had slept. |
| A named root counts only once it has been held. | A mistyped root that is given up would leave a node on an old disk ready. |
| Without a clock, the root on the disk has no age. | A node and an engine that are restored from one backup would be current for 5 s. |

The first has a price: for up to a second a node can be current and not ready. "Never ready below a named root", "current implies ready" and "no flapping" cannot all hold,
and the first is the one that a voter needs. `Tip` also lost the byte that gave its sender's state, since nothing reads it.

## What is left

- A client that takes its roots from its own node's blocks, on a clock that is slow by 2 s or more, gets those blocks late and so names them late. The node is then current for longer than
  `max_root_age`. The first rewrite of three tests of slow clocks used such a client, and failed. They now give the followers consensus's roots, which is the case that the design promises.
- If slots follow consensus, a node looks current while its engine replays old decisions.
- The note that `kestrel init` leaves says "no block is final" at a node's first start, however late. Such a node is ready at genesis, and is not current.
- On the clock, a node with other settings than its peers is now ready for the few seconds until its polls show that, as it already was under consensus.
- A member that is cut off still offers depth 0. Its followers leave it when another upstream brings what it does not.
- The scenario generator still avoids leaders that the old rules would have held back after a mass restart. Removing that changes every seed's scenario.

## The tests

No test was deleted. `Net::names_roots` is the least helpful honest client: it names only blocks that its own node has connected.

**Renamed, and now asserting the new promise.** A node needs a root before it can be current, and a new root to be so again. So some of these publish one block before their fault,
or let the chain grow during the time that they allow for recovery.

| file | old name | new name |
| --- | --- | --- |
| check's tests | `a_node_is_not_ready_while_it_lacks_a_block_that_was_rooted_five_seconds_ago` | `a_node_is_not_current_while_it_lacks_a_block_that_was_rooted_five_seconds_ago` |
| check's tests | `a_node_must_end_ready_if_over_two_thirds_of_the_stake_is_up` | `a_node_must_end_ready_however_much_stake_is_down` |
| check's tests | `withholders_excuse_a_node_that_is_not_ready_only_if_they_name_a_tip_that_nobody_serves` | `withholders_excuse_no_node_that_is_not_ready_even_if_they_name_a_tip_that_nobody_serves` |
| operating.rs | `a_node_is_live_at_once_and_ready_only_when_it_has_caught_up` | `a_node_is_live_at_once_ready_once_given_the_root_and_current_while_that_is_recent` |
| clocks.rs | `a_node_that_knows_its_peers_process_clocks_is_not_ready_once_its_own_is_an_hour_out` | `a_node_that_knows_its_peers_process_clocks_is_not_current_once_its_own_is_an_hour_out` |
| clocks.rs | `a_node_whose_clock_is_an_hour_out_does_not_say_that_it_is_ready` | `a_node_whose_clock_is_an_hour_out_does_not_say_that_it_is_current` |
| clocks.rs | `a_node_that_takes_the_cluster_for_unlaunched_learns_better_from_its_peers` | `a_node_whose_clock_shows_an_unlaunched_cluster_waits_for_its_client` |
| false_readiness.rs | `a_node_that_leads_on_a_stale_tip_after_an_outage_is_not_ready_until_it_has_caught_up` | `a_node_that_leads_on_a_stale_tip_after_an_outage_is_not_current_until_it_has_caught_up` |
| false_readiness.rs | `a_leader_that_serves_half_a_chain_of_its_own_does_not_hold_a_restarted_cluster_back_for_ever` | `a_leader_that_serves_half_a_chain_of_its_own_does_not_hold_a_restarted_cluster_back` |
| false_readiness.rs | `validators_that_are_cut_off_together_stop_being_ready_within_five_seconds` | `validators_that_are_cut_off_together_stop_being_current_within_five_seconds` |
| false_readiness.rs | `a_validator_that_is_cut_off_in_a_gap_of_the_chain_stops_being_ready_within_five_seconds` | `a_validator_that_is_cut_off_in_a_gap_of_the_chain_stops_being_current_within_five_seconds` |
| followers.rs | `by_default_a_node_answers_no_stranger_and_its_follower_says_that_it_is_isolated` | `by_default_a_node_answers_no_stranger_and_its_follower_says_that_no_upstream_answers` |
| followers.rs | `a_validator_with_upstreams_is_not_ready_after_an_outage_until_it_has_caught_up` | `a_validator_with_upstreams_is_not_current_after_an_outage_until_it_has_caught_up` |
| followers.rs | `a_follower_does_not_stay_ready_behind_an_upstream_that_is_isolated` | `a_follower_does_not_stay_current_behind_an_upstream_that_is_isolated` |
| followers.rs | `a_validator_that_is_cut_off_is_not_kept_ready_by_its_own_follower` | `a_validator_that_is_cut_off_is_not_kept_current_by_its_own_follower` |
| followers.rs | `followers_that_are_cut_off_do_not_keep_each_other_ready` | `followers_that_are_cut_off_do_not_keep_each_other_current` |
| founders.rs | `a_cluster_that_starts_long_before_genesis_is_ready_for_it_without_a_call` | `a_cluster_that_starts_long_before_genesis_is_ready_for_it_after_one_call` |
| founders.rs | `founders_on_slow_clocks_do_as_a_new_cluster_does_and_stop_once_those_are_set` | `founders_on_slow_clocks_that_show_the_launch_are_never_ready` |
| late_followers.rs | `followers_with_slow_clocks_do_not_keep_each_other_ready` | `followers_with_slow_clocks_do_not_keep_each_other_current` |
| late_followers.rs | `followers_whose_clocks_drift_slow_do_not_keep_each_other_ready` | `followers_whose_clocks_drift_slow_do_not_keep_each_other_current` |
| late_followers.rs | `followers_with_an_honest_way_are_ready_beside_an_upstream_that_names_a_future_tip` | `followers_with_an_honest_way_are_current_beside_an_upstream_that_names_a_future_tip` |
| late_followers.rs | `a_few_tiers_of_followers_that_stall_together_stop_being_ready_within_five_seconds` | `a_few_tiers_of_followers_that_stall_together_stop_being_current_within_five_seconds` |
| late_followers.rs | `fourteen_tiers_of_followers_whose_disks_fail_together_stop_being_ready_within_five_seconds` | `fourteen_tiers_of_followers_whose_disks_fail_together_stop_being_current_within_five_seconds` |
| late_followers.rs | `fourteen_distant_tiers_of_followers_that_stall_together_stop_being_ready_within_five_seconds` | `fourteen_distant_tiers_of_followers_that_stall_together_stop_being_current_within_five_seconds` |
| late_followers.rs | `fourteen_tiers_of_followers_that_get_no_shreds_stop_being_ready_within_five_seconds` | `fourteen_tiers_of_followers_that_get_no_shreds_stop_being_current_within_five_seconds` |
| late_followers.rs | `followers_with_an_honest_way_are_ready_beside_a_validator_whose_clock_is_fast` | `followers_with_an_honest_way_are_current_beside_a_validator_whose_clock_is_fast` |
| late_followers.rs | `followers_with_sound_clocks_stop_being_ready_within_five_seconds_of_a_stall` | `followers_with_sound_clocks_stop_being_current_within_five_seconds_of_a_stall` |
| late_followers.rs | `followers_with_clocks_two_seconds_slow_and_full_disks_stop_being_ready_within_five_seconds` | `followers_with_clocks_two_seconds_slow_and_full_disks_stop_being_current_within_five_seconds` |
| late_followers.rs | `followers_with_clocks_one_second_slow_and_no_shreds_stop_being_ready_within_five_seconds` | `followers_with_clocks_one_second_slow_and_no_shreds_stop_being_current_within_five_seconds` |
| misled_followers.rs | `a_follower_does_not_stay_ready_behind_an_upstream_that_lacks_the_epoch_and_says_so` | `a_follower_does_not_stay_current_behind_an_upstream_that_lacks_the_epoch_and_says_so` |
| misled_followers.rs | `a_follower_does_not_stay_ready_behind_an_upstream_that_is_behind_and_says_so` | `a_follower_does_not_stay_current_behind_an_upstream_that_is_behind_and_says_so` |
| misled_followers.rs | `followers_that_have_fallen_behind_together_do_not_keep_each_other_ready` | `followers_that_have_fallen_behind_together_do_not_keep_each_other_current` |
| misled_followers.rs | `no_ring_of_followers_that_have_fallen_behind_is_ever_ready_again` | `no_ring_of_followers_that_have_fallen_behind_is_ever_current_again` |
| misled_followers.rs | `followers_that_name_each_other_do_not_stay_ready_behind_an_upstream_that_is_stuck` | `followers_that_name_each_other_do_not_stay_current_behind_an_upstream_that_is_stuck` |
| misled_followers.rs | `a_follower_is_ready_beside_a_nearer_upstream_that_makes_up_its_tip` | `a_follower_is_current_beside_a_nearer_upstream_that_makes_up_its_tip` |
| misled_followers.rs | `followers_that_are_cut_off_together_stop_being_ready_within_five_seconds` | `followers_that_are_cut_off_together_stop_being_current_within_five_seconds` |
| misled_followers.rs | `a_follower_that_is_cut_off_with_its_validator_stops_being_ready_within_five_seconds` | `a_follower_that_is_cut_off_with_its_validator_stops_being_current_within_five_seconds` |
| misled_followers.rs | `a_line_of_followers_that_is_cut_off_with_its_validator_stops_being_ready_within_five_seconds` | `a_line_of_followers_that_is_cut_off_with_its_validator_stops_being_current_within_five_seconds` |
| readiness.rs | `a_paused_node_is_not_ready_until_it_has_fetched_what_it_missed` | `a_paused_node_is_not_current_until_it_has_fetched_what_it_missed` |
| readiness.rs | `a_node_whose_peers_have_gone_says_so_once_and_is_ready_when_they_return` | `a_node_whose_peers_have_gone_says_so_once_and_is_current_when_they_return` |
| readiness.rs | `the_smaller_side_of_a_partition_stops_being_ready` | `the_smaller_side_of_a_partition_stops_being_current` |
| readiness.rs | `a_peer_that_is_catching_up_does_not_keep_a_node_ready_that_has_fallen_behind` | `a_peer_that_is_catching_up_does_not_keep_a_node_current_that_has_fallen_behind` |
| readiness.rs | `nodes_that_cannot_store_a_final_block_are_not_ready_although_most_of_its_holders_are_cut_off` | `nodes_that_cannot_store_a_final_block_are_not_current_although_most_of_its_holders_are_cut_off` |
| readiness.rs | `nodes_with_hung_disks_are_behind_within_five_seconds_and_ready_once_they_have_stored_the_block` | `nodes_with_hung_disks_are_behind_within_five_seconds_and_current_once_they_have_stored_the_block` |
| readiness.rs | `a_node_that_failed_to_store_a_block_is_behind_with_no_peer_ahead_until_it_holds_a_later_one` | `a_node_that_failed_to_store_a_block_is_behind_with_no_peer_ahead_until_it_roots_a_later_one` |
| readiness.rs | `a_withheld_block_that_a_node_could_not_store_holds_it_back_only_while_most_stake_is_silent` | `a_withheld_block_that_a_node_could_not_store_does_not_end_its_readiness_while_most_stake_is_silent` |
| readiness.rs | `nodes_that_cannot_write_a_root_are_not_ready_without_a_final_block_that_they_have_missed` | `nodes_that_cannot_write_a_root_are_not_current_without_a_final_block_that_they_have_missed` |
| readiness.rs | `a_minority_that_denies_a_final_block_does_not_keep_nodes_ready_that_cannot_store_it` | `a_minority_that_denies_a_final_block_does_not_keep_nodes_current_that_cannot_store_it` |
| readiness.rs | `a_node_that_cannot_store_a_final_block_is_not_ready_although_most_stake_vouches_for_it` | `a_node_that_cannot_store_a_final_block_is_not_current_although_most_stake_names_its_tip` |
| readiness.rs | `a_node_that_failed_to_store_a_final_block_is_not_made_ready_by_a_later_fork` | `a_node_that_failed_to_store_a_final_block_is_not_made_current_by_a_later_fork` |
| readiness.rs | `two_of_four_that_fall_behind_together_do_not_keep_each_other_ready` | `two_of_four_that_fall_behind_together_do_not_make_each_other_current` |
| scenario's tests | `a_node_that_is_left_alone_need_not_end_ready_whatever_its_stake` | `a_node_that_is_left_alone_must_still_end_ready` |

**Same name, other assertion.**

| test | change |
| --- | --- |
| `a_node_that_falls_behind_says_so_until_it_has_caught_up`, `nodes_that_their_full_disks_hold_back_take_a_root_and_are_ready_once_there_is_room`, `a_node_that_has_been_ready_goes_on_leading_while_it_hears_few_peers`, `a_node_that_took_part_in_the_launch_leads_after_a_step_though_its_peers_are_down`, `a_node_whose_tip_a_late_epoch_voids_is_not_ready_until_it_has_the_true_chain`, `a_node_that_has_been_ready_does_not_go_by_peers_that_have_lost_their_disks`, `a_node_that_lacks_the_root_after_losing_its_disk_is_no_evidence_for_one_that_was_cut_off`, `random_networks_of_followers_recover_from_random_faults`, both `a_follower_that_loses_its_validator_is_fed_by_*` | They assert `current` where they asserted a survey's verdict. |
| `a_node_with_other_settings_says_so_until_its_peers_agree_with_it_or_fall_silent` | **Weaker:** it no longer demands that a node on the clock was never ready first. |
| `nodes_on_old_disks_that_are_full_are_not_ready_without_the_chain_that_a_peer_serves`, `nodes_on_old_disks_that_hang_on_a_block_whose_set_they_took_are_not_ready_without_it` | **Weaker:** the client names the last root, where it named an old one. An old root now makes a node ready. |
| `a_former_leader_cannot_keep_a_node_from_catching_up_with_four_more_versions_of_an_old_slot` | **Weaker:** the client names the root, which a fifth version now needs. |
| `a_founder_whose_clock_showed_the_launch_does_not_lead_once_that_is_set`, `a_restarted_node_is_not_ready_while_it_lacks_a_root_whose_slot_it_has_only_just_opened` | Stricter: an untold node is never ready. |
| `a_follower_that_is_given_the_root_does_not_await_a_lost_fork_for_ever`; the audit's `test_a_quarter_of_the_stake_*` | The reason is `Unconfirmed`. |
| `a_health_check_that_waited_for_a_paused_node_is_not_answered_from_before_the_pause` | It roots a block first. |
| `first_waves_with_a_map_for_each_head_make_no_neighbouring_block_late` (111, still open) | Its one timing of the floods stopped showing the bug once the surveys' random draws were gone. It now tries three more as well. |
| the audit's `a_node_that_is_behind_claims_nothing` | A node that is alone may be ready once it is told the root. `readiness_follows_the_named_roots` now forbids that before it is told, on both schedules. |
| the checker's rule against the cluster | It judges `current`, on both schedules, by `max_root_age`. That is its old 5 s unless slots are longer than 416 ms. |

The other tests in that commit only gained the call that names the root, or says that there is none, after a start.
