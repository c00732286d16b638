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
| `a_replay_learns_that_it_needs_a_verdict_…` | answers | Its set-up demanded bug 1020. It now has a root beyond the dropped slot, and asserts the same. |
| `a_batch_costs_one_sync_…` | store | Still exact counts. A batch that completes blocks now takes two syncs, which is the recorded cost of bug 704. |
| `an_unfinished_version_leaves_…` | evidence | It demanded bug 767. It has the same cases, and still lists every witness. |
| `epochs_that_ran_on_…` | store | It first demands a refusal that leaves the files as they were (707). The old assertions follow. |
| `recovering_a_sound_folder_…`, `the_segments_alone_…` | store | They demanded bug 705, and now demand the floor too. |
| `the_client_of_s3_…` | store | Still exact. The client's timeout is now that of the longest call (803), and three calls' own times are checked. |

# Those that were changed after `a87b96fb`

These were read in the same way, by a model that wrote none of them. No test was removed.

## Weaker

| test | by | verdict |
| --- | --- | --- |
| `field/slow_archive_serves_no_peer.py` | lead | Its authors did not list this one. It had to pass, for bug 802, and failed. It now belongs to the open bug 1034 and is marked `sometimes`, so neither outcome fails. Only a Rust test still guards 802. |
| `it_finds_the_loss_at_which_blocks_become_late` | late blocks | After it failed, it lost its bound on the cliff's width, and its range grew from 68 to 72 and then 82%. The simulator does contradict that bound. But its successor wants only 1 to 70% within twelve points, where it wanted 0.01 to 99.9%. The new comparison with the simulator allows up to 30 points more late blocks or 40 fewer, and the planner was fitted twice to the same case. |
| the explorer's `recover` | checks | The excuse is now for single segments, which is stricter. But `f7fd1774` adds each segment that differs on a replaced disk, and the set is never cleared. A sound segment that later has the same name may be called incomplete, which used to fail. |
| the explorer's `check_move` | checks | `9d07a4ad` skips the comparison with the archive for a block beyond the root that the model does not hold. That is meant for a failed write, but does not ask whether one failed. Rooted blocks and held forks are still checked. |
| the fuzzer's `Judge::sent` | security | `0ffd8542` allows evidence beyond the node's epochs, as E2 does, so the old judge was wrong. It checks the signature and that a conflict exists. It does not check E2's conditions: that the node made the proof, that the signer has stake, or that a third vouched. |
| `an_awaited_block_of_a_lane_that_lags_is_left_to_its_wave` | late blocks | It forbade every request (846). Since the fix of bug 425 asks for the tail, it forbids only those for headers and shreds. Nothing bounds the others, and a tail is the whole of a small block. `9bf4be2c` had already narrowed that fix for this test, so the strict form may pass. |

## As strict, with a reservation

| test | by | verdict |
| --- | --- | --- |
| the explorer's engine | checks | Since `f7fd1774`, with lanes, it names the whole cut after the faults unless this process last accepted just that one. No assertion changed, but the extra call could hide a node that has forgotten a named root. |
| the explorer's `name_root` | checks | Since `9d07a4ad`, a start in a lane that began at genesis is judged as a root. The answer is still checked. |
| the explorer's check of cuts | evidence | A new check. It is off once a process's disk has seemed full, as every failing disk does outside the seeds with bit 34. |
| `take_over_amid_kills`, `a_handover_is_finished_after_both_hosts_have_restarted_…`, the control of script 944 | signing | Without a shared signer, an interrupted handover no longer has to finish unforced, since that was bug 893. The first forces only after that very refusal, and the second demands it. The checks of what is signed are the same. |
| `an_old_handover_is_not_repeated_…` | signing | It accepts any refusal that mentions `--force`, but now also demands that the spare signs nothing. |
| `outlives_force` | signing | It judges the takeover, and no longer the old host's answer. Every repeated answer is now refused, so the test of bug 944 shows little beyond that of 893. |
| `the_missing_slots_of_a_dead_lane_…` | evidence | All 3,000 must precede the lane's next root, and no longer its next block, which was bug 1021. |
| `a_child_whose_parent_is_kept_out` | evidence | The child is now the hostile leader's, since an honest one gets its parent. The assertions are the same. |
| `it_predicts_the_traffic_of_a_leader_that_sends_in_one_hop` | late blocks | It reads `leading_mbit`, and bounds it on both sides. It runs no simulation, and does not check `peak_out_mbit`. |
| the tests of bugs 1079 and 1139 | store | They are now marked, since their fixes caused worse bugs and were undone. The assertions are the same, and both bugs are listed as open. |

## As strict, or stricter

| test | by | verdict |
| --- | --- | --- |
| the tests that lost their marks | all | Their limits and seeds are the same. That of bug 728 has one more case. |
| the explorer's subscriber | evidence | A gap must now come with `BeforeStart`, and only after damage. |
| the trials' rules | checks | Times are always judged, and the excuse for failed syncs is gone. |
| the trials' `SharedSigner` and `take_over`, and the scripts of bugs 943 and 946 | signing | Only the set-up changed: a first record, a wait for the signer, and the upgrade step. |
| the script of bug 788 | signing | It reads the record's first word, so its wait now ends when it should. |
| `the_term_goes_on_after_the_signers_have_moved`, `an_operator_is_told_that_a_restarted_node_needs_a_floor_…` | signing | Each demands a refusal (894, 949), and then the same outcome as before. |
| the search in `failovers.rs` | signing | Eight interrupted handovers follow the same fifty steps. |
| `large_blocks_that_outrun_their_openings_…`, `each_copy_makes_up_for_the_objects_…` | evidence, store | One more case, and one more assertion. |
| `assert_no_limit` and `share_delivered` | late blocks | A lane's figure is multiplied by the lanes (781). The bounds on the whole are the same. |
| the planner's `Case` | capacity | The planner now gets the slot length that the simulator uses. |

# Those that were changed after `7f90d05b`

These were read in the same way, by a model that wrote none of them and ran nothing. One test was removed. Some were first written after that commit, and then changed.

## Weaker

| test | by | verdict |
| --- | --- | --- |
| the explorer's `start_anew` | signing | It has a new excuse: `BeforeStart` in a lane with an empty tip, if another lane has a tip and the start has a parent. The fix of bug 1303 needs one. But the older case also wants a ruined log, and this one checks neither that nor that the node was given the start. It also forgets the subscriber's place in every lane. It has since been made to want a ruined log or a start that was asked for. |
| `an_empty_disk_catches_up_to_a_cut_or_starts_from_it` | races | Its workload was changed after CI failed: the peers restart first (1360). The old test was wrong by D7, and the assertions are the same. But neither half now joins among peers that push live blocks, and only the start's half had the race. The other half has since got its live peers back. |
| `a_node_that_is_further_behind_than_its_disk_holds_…` | races | The node is deaf until its root is named. The limit is the same, and D8 lets live blocks pass it, so the old test was wrong. Nothing now bounds what the node takes before that root. |
| `a_subscriber_that_stops_reading_…` | races | Its limit of 90 s in all became 20,000 calls, each with a wait of its own. That is looser in time and stricter in number. The calls only make events, and the assertions are the same. |
| the audit's `only_a_nodes_own_archive_is_used` | races | Its timing was changed after one failure, whose cause was not forced: it sleeps for 1 s after the archive is swapped. No read in that second is checked. Its new wait for the last refusal to end is stricter. |

## As strict, with a reservation

| test | by | verdict |
| --- | --- | --- |
| `a_block_that_is_damaged_in_the_archive_…` | races | Two exact counts of moved blocks became lower bounds, and one more block follows. Those were waits, and one now also names the slot. The reads are checked as before. Needless moves would go unnoticed. |
| `a_proof_that_cannot_be_read_for_a_while_…`, `a_list_of_proofs_does_not_leave_a_damaged_one_out_…` | races | The assertions are the same. The fault now comes before the start, so neither has one that begins under a running node. |
| `restored_record_passes.py`, `used_key_passes_for_new.py` | signing | The first removes the note beside a read-only key, as the guide now says (1341). The second restores a file that differs, as rsync does. Its read-only case now ends at a refusal that names the note, with nothing signed. |
| the tests of bugs 1346 and 1520 in `spare.rs` | signing | They waited for a handover's term to be in the record, which is bug 1524. The second now wants a plain repeat refused, and then uses `--force`. So it does not try a plain repeat once the record knows the term, which is bug 1432 and has a marked test. |
| `one_empty_listing_costs_a_recovery_no_segment` | store | It reads only the first 20 blocks, since the folder now loses all but `identity`. Its earlier form passed without the fix. |
| `a_subscriber_that_resumes_from_a_cut_is_told_of_a_gap_…` | races | The start's parent is made up, so that it cannot be filled in. The assertions are the same. |
| `peers_slot_is_a_false_floor.py` | signing | It passes as soon as one sentence is gone from the guide, and then runs no node. It does not show that the new advice is safe (1343). |
| `cf1ae4e5` | late blocks | It changes no test, whatever its subject says: `3d1741fd` did that. It fits the planner once more to the case that `its_chance_of_a_late_block_follows_the_simulator_down_the_cliff` runs, so that test is no independent check. |

## As strict, or stricter

| test | by | verdict |
| --- | --- | --- |
| `an_awaited_block_of_a_lane_that_lags_is_left_to_its_wave` | late blocks | It forbids every request again, exactly as before it was weakened. |
| the three renamed `a_right_root_…` tests | roots | `fa7b26ff` had weakened them, by naming the root again. `b273949d` gave them back their names, workloads and limits. None is marked, and each also asserts that the right root is not refused. |
| `the_root_and_a_few_forks_stay_local_whatever_the_limit` | disks | It wanted three blocks kept under a limit of 0, which is bug 743, and is gone. `…_as_far_as_a_small_limit_allows`, whose body is unchanged, makes both assertions under a limit with room, and checks three limits. |
| `a_lost_record_is_made_again_from_the_other` | signing | It demanded bug 1342. Renamed, it expects a refusal, and then asserts the same as before. |
| `beyond_loopback_a_node_needs_tls_…` | clients | It wants exit code 2 in place of 1, as the guide gives when no node answers (1324). |
| `too_many` in `verdicts.rs` | replays | Its gaps are uneven, since equal ones now take one run (1115). It overflows as many runs, and a new test has equal gaps. |
| the scripts of bugs 722 and 1034 | disks | All three have lost `sometimes`. In `known_722_…` the chain goes on for 25 s after the outage, and not 10. That gives the node 15 s more, but under load, which its author found to make the bug show. |
| the marked tests of bugs 138, 652, 734, 743, 1079, 1137 and 1139 | several | They have lost their marks, with the same workloads, seeds and limits. That of 1139 has one more assertion. That of 138 has since got its mark back. |
| `a_node_without_a_slots_epoch_takes_its_proof_…`, `assert_is_fed_beside_a_dead_address` | evidence, followers | Their bodies are shared with new tests, and run the same cases. |
| the explorer's `Cuts` | checks | Its excuse for a full disk has moved into the model, and is no wider (754). |
| `FrailDisk`, `FillingDisk` and the store's contract | several | They have new faults, which are off by default, and one more field. |
| the tests of bugs 1280, 1347 and 1349, and the scripts of 1349, 1520 and 1521 | signing | They have a wait for the term, another case, other settings for a host, or options that are off by default. The assertions are the same. |

## Changes after `d1352c34`

These too were read by a model that wrote none of them and ran nothing.

| test | change | verdict |
| --- | --- | --- |
| `catching_up_and_filling_in_neither_stall_nor_fail_a_write_…` | `2c460749` | **Weaker.** Its bound on the peak under limits of 0 and 100 kB has moved to a test that is expected to fail. The old test was right, and seed 5 once passed, so this marks an unfixed regression (1567). The marked test stops at its first failing seed and accepts any excess, so the sweep no longer bounds those peaks. The seeds, workload and other assertions are the same. |
| `a_trickle_does_not_put_off_repair_on_slow_links_where_few_peers_…` | `c1dc616c` | **Weaker**, because the fix was undone: it is expected to fail again (138), and the marked case of one peer is gone. The file is exactly as it was before that fix. |
| the explorer's `start_anew` | `81ec0cee` | Stricter: the excuse now wants a ruined log or a start that was asked for. Any such start will do, not only the one reported, and it still forgets the subscriber's place in every lane. |
| `an_empty_disk_catches_up_to_a_cut_or_starts_from_it` | `81ec0cee` | Stricter: the half that catches up has live peers again. The start's half still restarts them. The assertions are the same. |
| `peers_slot_is_a_false_floor.py` | `ba0b21d9` | Stricter: it always runs nodes, follows the guide's present floor, wants a block in the next turn, and has lost `sometimes` (1343). Its workload differs: four nodes, no root, and a leader that is deaf after its restart. It tries only a lead of one slot. |
| `Net::new` in `disk_trouble.rs` | `4d90dc84` | As strict. The size of a block is a parameter, and the older tests keep theirs. |

# Those that were changed after `7af1a356`

These were read in the same way, by a model that wrote none of them and ran none. One test was replaced, and no other was removed.

## Weaker

| test | by | verdict |
| --- | --- | --- |
| `a_signer_that_knows_only_the_earlier_term_does_not_undo_giving_way` | signing | Its authors did not list this one. It gains a lost record (1527) and a refused takeover (1681). But it now waits for the data folder before the kill, so it no longer tries a host whose record alone says that it has given way. The first host's signer also runs on. |

## As strict, with a reservation

| test | by | verdict |
| --- | --- | --- |
| `a_mended_proof_is_told_only_to_a_subscriber_whose_replay_lacked_it` | checks | It replaces the test of bug 87, which its author found to pass without the fix. It keeps the live subscriber and the one that is owed the proof. It loses the one that has had the proof, and the damage now comes before the start. |
| `a_record_does_not_fence_a_host_with_another_signer_…` | signing | It waits until the spare knows the term, and no longer until the record fences nobody. The assertions are the same, but a takeover between those two moments is not tried. |
| the audit's `Rogue.stop` | checks | A new excuse, on every path, but a narrow one: a bare shred that equals one of a block which the audit itself signed as invalid. Any other bytes are judged as before. |
| `node_leaves_a_used_key_marked_new.py` | signing | It first starts the node once, and does what a refusal says (1561). The verdict is the same. It does not demand that refusal. |
| `scripts.txt` | signing | The scripts of the fixed parts of bugs 1528 and 1560 stand under 1349 and 1347, so they must pass. `just bugs -k 1528` therefore runs nothing. The rest of each has a marked test. |
| the audit's four checks of bug 758 | checks | The looser forms are unchanged. The first forms are back beside them, but neither outcome of those fails. |

## As strict, or stricter

| test | by | verdict |
| --- | --- | --- |
| `tests/history/soak.py` | checks | Stricter. Apart from one message, it is as it was before `d9d7b9a8`. That form once failed by chance, before bug 743 was fixed. |
| the explorer's `Cuts` | checks | A full disk's excuse now ends (754). Each turn takes the disk's flag, so the excuse in `check_start` is narrower too. |
| the fuzzer's rig and judge | checks | The old two clusters get the same inputs and rules. Roots are judged by lane, and each input is played on one more path. |
| the audit's harness and checker | checks | On the old path the stride is 1, which changes nothing. `another_parent` is one slot earlier, and still conflicts. Shreds for heads count as whole shreds. |
| `.ci/run` | checks | It has one more step. |
| `a_planted_proof_does_not_keep_a_better_one_from_the_client` | evidence | It has lost its mark, has the same inputs, and demands exactly a weak proof and then a strong one. |
| the marked tests of bugs 754, 1204, 1282, 1394, 1432, 1495, 1496 and 1565 | several | They have lost their marks, with the same workloads, seeds and limits. The script of 1540 has lost `sometimes`. |
| the tests of bugs 1280 and 1347, and `file_times_pass_a_restored_spare.py` | signing | Each has one more case. That of 1280 needs a runner that does not pass on an ignored `SIGHUP`. |
| `end_while_comparisons_hang`, `notes_leaders_of_an_ended_set`, `a_bucket_that_is_absent_…`, the store's contract | several | Their bodies are shared with new tests, and run the same cases. The contract has one more field. |

# Those that were changed after `cc66ecaa`

A model that wrote none of these read the changes that came with the failover, the store's fixes and the rule for evidence. It also removed the gate before the signature, and ran the tests of spares.
Six failed: both searches, the tests of a ticket that is used again and of a partly signed block, that of a wiped or restored host, and the takeovers amid kills without signers. So those successors do test the bookings.

## Weaker, and restored

| test | by | verdict |
| --- | --- | --- |
| the script of bug 1208 | failover | It was deleted with the records, but the upgrade still reads the copy beside the data folder. In the successor every record lay beside the host's own directory too. `a_replaced_first_host_whose_keys_have_moved_…` now fails without that search. |
| the script of bug 702 | failover | It printed the peer's proofs, and judged only by the two calls. It now judges by both, like that of 700. |

## Weaker, since the promise is

| test | by | verdict |
| --- | --- | --- |
| the tests that a replaced host stands by after a wipe or a restore, and the scripts of 700, 1560, 1562 and 1760 | failover | They now judge by signatures. Such a host may deny that it stands by until it hears its successor, and so its engine may vote. The guide says so. |
| the scripts of 1562's signer and 1644 | failover | They gained a peer that books. The lone validator that they showed is a stated limit, and no script is left for it. |
| the audit's `test_failovers_with_a_shared_signer` | failover | A wiped spare went on by itself, and now needs `take-over`. |
| the script of bug 712, and the tests of 723, 1392 and 1564 | store | They show limits in place of marked bugs, and each also demands the way out. That of 712 no longer fails on a moment of readiness, but allows 3 s where it waited 20. |
| the tests of 86, 931, 1393 and 1496 to 1498 | evidence | They assert the stated bounds, and all but 1393 from both sides. The two that were deleted denied what a passing test asserts. |

## As strict, with a reservation

| test | by | verdict |
| --- | --- | --- |
| the explorer's excuse for an emptied archive (`4c65c307`) | evidence | It is new, and narrow. It looks at the true archive and not at an impostor, so a recovery that goes on while the archive is unmounted is not excused. The segment must have left the folder too. |
| `failovers.rs` | failover | Its faults are harder than before, and it sees every signature. But it hands each keeper its lines, and so missed [bug 2200](bugs/2200-a-restarted-spare-forgets-its-bookings.md). |
| `no_slot_is_signed_twice_…_with_remote_signers` | failover | It passed without the gate, since its signers share one record. The variant without signers fails. |
| `rig::publish` and `rig::begin` | failover | They retry on `NotBooked` with no limit of their own, so a slow booking fails no test that uses them. The search has the bound of 3 s. |
| the script of bug 1100 | failover | It publishes at the spare, whose disk does not hang. A takeover that is refused or that hangs still fails it. |
| the script of bug 870 | failover | It restarts the keeper after the fast clock, which would hide [bug 2201](bugs/2201-a-fast-clock-bars-the-slots-that-it-skips.md) if the spell were longer. |

## As strict, or stricter

| test | by | verdict |
| --- | --- | --- |
| the other tests and scripts of records, fences and file times | failover | They went with their mechanism. This was judged by their names and their successors, and not line by line. What an earlier release has left is tested for the log, the record and the signer. |
| the four tests of the launch note | failover | Their one successor demands that no first start is ready by itself, even beside an old note. The rigs say `--none` only at a first start while no running node has a root. |
| the scripts of 787, 788, 945, 1010 and 1300 | failover | They have the same verdicts, without fixed term numbers, or after the keeper's first 3 s. |
| the checker's refused roots and owed proofs | evidence | Stricter. A note became a failure, and weather excuses less. |
| the explorer's other changes | evidence | This reader agrees with [the first](the-explorers-excuses.md). The subscriber that keeps its record after a gap forgets only its root. |
| the search through backups | store | Stricter: no adoption excuses a damaged object. |
| `an_old_epoch_is_taken_only_once_…`, the script of 1641, the tests of 1563 and 321 | store, evidence | The first keeps its refusal and gains two. The second checks the same thing earlier. The last two have only lost their marks. |

The checker no longer says that a node which lacks a rooted block "was not ready at the end, though it had caught up". A second reader kept that: the same failed read fails the run for durability.
The same reader kept three changes of scripts. That of 1322 waits for a delay that D8 documents. That of 761 leaves out the same one block when a slot was skipped. That of 750 still runs, under bug 2210.

Two tests of the audit follow deliberate changes, and assert what they did. That of a narrow hop also expects the status's new `spoils_batches` to be false.
That of a small block declares links of 1 Gbit/s, which is what an undeclared link used to count as (bug 750). Neither has had a second reader.

## A start that a ruined log has lost

Seed 8659935487 failed at `9739ceb6` with "begins its chain elsewhere than at its start". A late joiner lost the end of its only segment, and was recovered with a root in one lane and no start in the others.
A second `start_from_cut` was then a root for those lanes, as [the page on lanes](../docs/lanes.md) says, and they were fetched from genesis. The model still took them to await a start, since they had once been given one.
It now notes that a ruined log has lost them, and then requires genesis. The seed passed with only that change. Its story differs on wire format 7, so it has no test.
A second reader accepted it. The model already let a ruined log lose a start, and now only follows that through. Both rest on `is_log_ruined`, which stays set for the rest of a story.

## Wire format 7, the beat and shards

A model that wrote none of them read the changes from `706a8ff4` to `ac70d9de`, and ran only the explorer. No limit on durability, proofs or replays had moved.

| weaker | what was lost | remedy |
| --- | --- | --- |
| the set-up of `unproved_versions` | It turned bare shreds off for three cases, of which one needed that. | Only that one turns them off. |
| the test kit's `Net` | A datagram too long for its own sender was dropped as if lost, where an assertion had failed. | Assert it again. |
| the script of a peer in `guests_and_archive` | It skipped a malformed datagram. | Fail on it again. |
| the audit's probe | It read only the first 8 bytes of the answer. | Check the length too. |
| the outsider's flood in scenarios | It spoils the head's tag, so no shred of it is hashed. The audit's flood does alter recorded datagrams, and is as dear as before. | Its shreds now have valid heads and false tags of their own. |

| changed with the design | verdict |
| --- | --- |
| `relaying`, `standalone::versions_meet_…` | They expect fingerprints, and two messages for four. They demand the same 20 proofs in the same second. |
| the wishes of `stripes` | Both bounds are halved, as the rate is. The upper one is stricter. |
| narrow hops and paths, the doctor, `paths::check` | The hop that must be reported is now under the least size. The old ones must be fitted, in new tests. The 2,000 trials and their bounds stay. |
| the audit's narrow route | Nothing is fragmented now. That a path widens again is tested only in virtual time, and FragFails only where all MTUs are equal. |
| lengths of votes, the seam's `Seen`, the fuzzer's longest datagram | They follow the format. |

| as strict | why |
| --- | --- |
| `a_restarted_node_takes_no_recorded_answer_…` | Every replay must be refused, now in each round and not only in sum. The count that was one too high was not traced; a receipt for an earlier process does count as unsolicited. |
| the explorer's seeds with forgetting, 8 of each kind for 6 | No story had failed. The old seeds stay, and the floor of 200 reads only guards against an empty test. Over 54 seeds, forgettings fell from 531 to 444 and such reads from 637 to 500. That was not traced, and groups of six seeds range from 6 to 171 reads. |
| the forgeries of `hostile`, `bare_shreds`, `formats` and the audit's stranger | The same bits are flipped. The stranger now has a valid head, which is harder. |
| the flood of votes, the transport under loss, the replayer | They have the same counts and rates. |
| `folding`, `trust`, the checker, the overload cases | The first has the same limits, on written bytes. The second ends the turn before it looks. The others only gain figures and cases. |
| the tests of 1741, 2210 and 2240 | They have lost their marks. |

## Four tests of overload, after wire format 7

Nobody but their author has read these changes. Three tests are now marked, with their bounds unchanged: those of bugs [717](bugs/717-the-capacity-is-noisy.md), [2400](bugs/2400-less-is-delivered-under-overload.md) and [2403](bugs/2403-a-busy-node-that-catches-up-is-late.md).
The marked test of bug 740 passed, with 371 control packets a second against 338, although the bug is open. It now gives the nodes 4% of a core in place of 5%, where they send 441.

The same reader then read on to `86f3a5cc`. Three fault tests that passed at `706a8ff4` had become marked tests of open bugs: 2400 and 717 in `congestion`, and 2403 in `starved`.
Their bounds stay, and two have more seeds. But the system was not fixed, and a marked test passes however bad things get, so these no longer guard against a collapse at four times the load, or against a busy node whose blocks are all late.
The marked test of 740 has less processor time, 0.04 for 0.05, so that it still fails. Nothing keeps the old case.

## The control law, and the end of workers, readers and send threads

A model that wrote none of them read the changes from `f895d805` to `ad204970`. In that range no test gained a mark. Those of bugs 739, 742, 1150 and 2230 lost theirs.

The law's first form was weaker in five places. Its author added each remedy before it was merged.

| test | what had been lost | remedy |
| --- | --- | --- |
| `buffers_that_overflow_show_a_limit_…` | It demanded bug 2001, and now asserts the opposite. Nothing showed that real drops without delay are a limit. | `drops_that_the_numbers_show_are_a_limit_…`, with the old bounds |
| `a_node_is_overloaded_once_…` | A choked node no longer halves the capacity, as O3 says, and nothing was asserted in its place. | Every other node's capacity is that of a sound network, within 2%. |
| that of bug 1540 | The upper bound had gone. | It holds whenever the figure is called measured. |
| the gauge's unit tests | Stalls, a node that never catches up, a limit on the way out, and liars at a new process had no successors. | Each has one among the law's. |
| the search's overloads | It dropped every finding of timeliness, and had no floor on the bytes. | The calm must be on time, and an overload must carry twice the calm's bytes. |

| other changes | verdict |
| --- | --- |
| false reports in receipts, `complain`, the script of 819 | As strict. The first has a third of liars besides. |
| `coding_in_shards` | Stricter than `coding_jobs`: the same counts, in three sizes of chunk. |
| the seven tests of `jobs`, and the two of workers | Gone with the feature. `bare_shreds` and `hostile` still have garblers and forgers. |
| the explorer's seeds with bit 32 | The same assertions, with four shards in place of late jobs. Whether shards lag as far there was not checked. |
| the window of numbers | It may now take older numbers, and a new test says exactly which. Nothing may be taken twice, as before. |
| the flood tests, the widening test, the script of 750 | They follow the settings that are gone, and assert as much or more. |
| "shreds to relay overtake a backlog" | Gone with the readers, and so is that behaviour. |

These were judged only by their authors' notes, and look sound: the ported tests of the readers and the outbox, three later changes for stepped shards, and the explorer's read of a fresh small block.

Three changes are the reader's own, and **have had no second reader**:

- The script of bug 722 counts its node of 5 MB as open bug 2640 if that is behind but still rooting. A stuck node, or a larger one that is behind, fails as before.
- The simulator no longer records a stored proof against a usurper as a report, if the node has told it as unconfirmed (bug 2641).
- The stand-in consensus names no root to a leader before that has signed its ancestor (bug 2230).

## After the law was merged

A second reader went through these from their diffs alone.

| change | verdict |
| --- | --- |
| `data_lost` needs the failed read to follow the completion | No loss can pass, since the run still fails. The block's fate is unknown, so the summary no longer says that no data was lost when the record has gaps. |
| The false alarms 2641 and 2230 | Sound. The first exempts a slot and signer for good, which is a little wider than needed. |
| The script of 722 | **Weaker:** one root in 10 s passes, which hides bug 2640. It needs a floor on the rate. |
| The script of 2380 became `sometimes` | **Weaker:** the original 45,000 repeats would pass too. It needs a ceiling. |
| `a_node_that_never_catches_up…`, in `dfd6c77b` | **Weaker:** it offered 300 Mbit/s to a node that reads 40, in place of 40 to one that reads 4. |
| The explorer's read of a small block; `bare_shreds`; `replays`; the test of widening | As strict, but the last no longer covers many short busy turns. |

The audit's count of a node's written bytes read 160 MB, oldest segment first, while the node moved old ones out and filled new ones. Once catching up was faster, it gave 161 MB against a limit of 160 in two runs of three.
It now opens all segments at once and counts the newest first, and four runs of four pass. The limit and the load are unchanged.
A second reader found it as strict, and the old figure's cause plausible but not proved.

The law's case of 40 Mbit/s to a node that reads 4 came back, but **with a grant of 7 to 16 where it had asked for 2 to 5.** That is listed as bug 2701, and its test pins today's figure instead of being marked.
Nobody has read the change to the script of 819, which now lies in receipts and names no tip as its root.

`a_peer_that_garbles_its_answers…` failed on two of five random streams, because its garbler was never asked and so no set was checked again. The garbler is now the first peer that answers. Its bounds are unchanged. Nobody else has read that.

Three tests of the planner against the simulator were **marked as failing, and not fixed** ([bugs 2702 and 2703](bugs/2702-heavy-loss-was-taken-for-overload.md)). The withholding half of one stays unmarked, with a new case at 30% loss.
The test of 300 random scenarios now **expects eight to fail** ([bugs 2704 and 2705](bugs/2704-the-search-finds-late-blocks-under-the-law.md)). Seven are overloads, which it did not draw before. Nobody else has read these marks.
The search over failovers was **split, and its bound of 3 s is now marked as failing** ([bug 2706](bugs/2706-a-takeover-is-late-now-and-then.md)).

## After `72adb8e6`

A model that wrote none of these read them from their diffs. All that the last section marks, eases or leaves unread is settled here.

| change | verdict |
| --- | --- |
| The script of 819 | As strict. The root that the restarted node is given has no part in the verdict. One reservation: the script does not check that its false receipts are taken, so it would pass if they were malformed. |
| `a_peer_that_garbles_its_answers…` | As strict. The garbler is always one that is asked, and the test still fails unless a set is checked again. |
| The marks of 717 and 2702 to 2705, and the list of eight failing scenarios | Gone, with the bounds and seeds that they had. |
| New marked tests of 2704, 2705 and 2861 | They only add cases that fail. No test that passed has gained a mark. |
| The law's two cases of a slow reader (2701) | They have their old bounds of 2 to 5 Mbit/s again. |
| `it_finds_the_fixed_rate_at_which_later_waves_are_needed` | Replaced, and as strict. It allows one miss in 200 blocks where it allowed none in 8, and so fails more often for any true chance over 1 in 2,000. It also gains a two-sided check. |
| The fuzz target `store` | A new excuse, and sound: it returns on `NoSegments` only if the image has no segment. |
| Two unit tests of the envelope's counts | The same values, and one more assertion. |

The reader's own changes:

| change | verdict |
| --- | --- |
| The search over failovers (2706), and the script of 722 (2640) | Both bugs are fixed, and both tests are again exactly what they were before they were eased. |
| The script of 2380 | It now fails at over 20 repeats for each block. The bug first gave 1,700. A second model read it, and found that it only adds a bound. |
| The explorer's [excuse for a forgotten fork](the-explorers-excuses.md) | That model found it sound: a node that began at genesis gets no excuse, and the test has all three edges. |

## After `c58a1831`

| test | why it changed | what it demands now |
| --- | --- | --- |
| The checker's deadline for a report | It demanded `missing` within 3 s from a node that lacks the slot's epoch. Such a node can only guess when the slot begins, which is bug 3015. Four tests of the simulator failed with that fix. | If a fault keeps the epoch from a node on the clock, it owes its answer 1 s after it gets the epoch or a later root, and at most 3 s after the fault. A second reader asked for the last two. Nothing is owed if the fault outlasts the run, and neither comes. `a_node_whose_epoch_is_late_owes_its_answers_within_a_second_of_getting_it` plants a later one. |
| Four tests of `misled_followers` | They put a node behind by a wrong epoch. Since the fix of 3355 it notices, and is not ready, which hid the rule that they test. | The same, on a network that strips the epochs' digests. |
| `nodes_recover_from_clock_steps_…` | It wanted one repaired block as the sign that the fault had bitten. A clock that is 20 s ahead takes its partners' pushes, and `c58a1831` had one repaired block by chance. | All five blocks of that time are repaired, or at 20 s ahead come by a later wave. |
| The audit's `test_proofs_travel_down_the_feeds_…` | It demanded that a wrong opening in a forgotten epoch succeed, which is bug 3207. | That opening is refused, the right one succeeds, and the rest is as it was. |
| `repair_goes_on_within_seconds_…`, which is new | It assumed a grant of under 5 Mbit/s after a fixed time, and failed on other random streams before it had tested anything. | The link stays slow until the grant is that low, so the backlog has 15 to 40 blocks. **The bound is looser:** half of them in nine slots and all in ten, where it was all in nine. Two of five streams need ten, and a second reader asked for no more. Without the fix, 18 of 22 are left after nine. |
| The script of 3505 | Its transport is cut off when it publishes, and since the fix of 3000 that call waits for a peer. | The same, with `return_when_signed`. |
| `slots_that_fall_due_under_a_mistyped_start_…`, which is new | It demanded that repair bring an overdue block before its slot is reported. That is a race, which two of five streams lose. | The three empty slots are reported, that one may be, but not after its block is complete, which it must be. A second reader found that the right answer. |
| `an_overloaded_network_delivers_most_of_what_it_carries_…` | It was marked for bug 2400, and now passes on its eleven runs. | It must pass. No cause was found or fixed, so the bug stays open. |
| Five tests that have new names | The fixes of 931, 1497, 3000, 3350 and 3355, whose pages name their successors. | A second reader found four stricter. That of 3350 is narrower by design: only a floor that may have been guessed bars slots that have begun. |

## After `ebc4fa0f`

Four second readers compared these with their earlier forms. The others that changed were found as strict, or stricter.

| test | why it changed | what it demands now |
| --- | --- | --- |
| `slow_relays_with_much_stake_make_no_block_late` | It failed on its new random stream by [bug 3861](bugs/3861-a-slowed-leader-is-slow-to-send.md), which the release has on four streams of twelve. | **Weaker:** one block may be slow to leave, and must arrive within 1.5 s. The former test is marked, on twelve streams. The reader objects that a losing block no longer reaches all. |
| `a_leader_whose_bursts_outlast_…`, which is new | It read 45 Mbit/s of 40, and was widened from 10% to 20%, to which a reader objected. | From 36 to 46. |
| `no_node_stops_relaying_…_while_all_lag_alike`, which is new | It was eased, and so hid bug 3820. A reader caught that. | No shred is shed, as at first. |
| The new test of bug 3642 | It still failed with 70 blocks between snapshots. | 55. With 72 it is marked, and the bug stays open. |
| The script of 3017 | It demanded `pruned`, which the node cannot know. | `forgotten_before`. A client that knows only `pruned` still waits. |
| `an_overloaded_network_delivers_most_of_what_it_carries_…` | It is unchanged. It failed with 77% on one build, and passes on the next, whose random streams differ. | The same. Bug 2400 stays open, and the test rests on its streams. |
