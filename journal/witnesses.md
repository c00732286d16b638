# Log every header

## The problem

A lost version left a whole shred of its highest set, and of sets 1, 3, 7 and so on. Those were made when the version was pruned, fell idle, or met a stop. So a leader could choose two versions
that never met (bug 187), a kill forgot a version (189), and a prune had to read a block from a drive that might be failing (318, 322) and sync for each slot (258). Each fix had added a rule or a constant.

## What was built

Each header is written when its signature is first checked, with a whole shred of a version's first set and of its last. Nothing is written when a version ends, pauses or is pruned.

| change | what it gains by itself |
| --- | --- |
| every header is kept | Any two headers that conflict at one node make a proof. |
| it is written on arrival | A kill loses at most the last second, where it lost up to 10.5 s, or everything after a ninth pause. A prune reads nothing. |
| the end of each run of sets is shown | The same holds across nodes. Of 60 random pairs of versions with gaps, exactly those with conflicting headers were reported by every node. |
| headers are shown, and not shreds | Each of the four messages after a block has 194 bytes, where it had about 1,400. |
| proof format 3 | A proof still has a signed shred of each version, although the node has only the headers of the sets that conflict. |

## Options

**When to sync.** A sync for each set would close the window, at 150 syncs a second under the brief's load. A timer of one slot would often fire just before a block's own commit, and so put two syncs on the way to `Complete`.
Holding headers in the protocol until the block is written would need a write at a stop again. I built none of those. A witness rides on the next block's sync, and only one that has outlasted a whole sweep of 500 ms gets its own.
A test with 20 blocks and 20 unfinished slots between them counts no such sync.

**Who makes the proof.** A peer that is shown a conflicting header has no shred of that version. It could ask for one, or answer with its own half. The answer takes one packet fewer, so the node that showed makes the proof.
A recent block that a peer lacks altogether still travels on as a whole shred, since two headers that met at a third node could make no proof there.

**Which format to write.** Format 2 whenever both shreds are at hand, which is the usual case. Old verifiers then fail only on proofs that could not have been made before.

**Tiny codings.** These sizes are computed, for a lost block of 8 MB, and leave out the store's framing.

| coding | sets | witnesses | of the block | one shred of each set, in ten gaps a second |
| --- | --- | --- | --- | --- |
| 128:128 | 62 | 14 kB | 0.2% | 0.14 MB/s |
| 32:32 | 245 | 48 kB | 0.6% | 0.5 MB/s |
| 4:4 | 1,954 | 366 kB | 4.6% | 3.7 MB/s |
| 1:1 | 7,813 | 1.5 MB | 18% | 15 MB/s |

Refusing codings under 32:32 would remove the last two rows. But a cluster cannot change its coding, so one that has such a coding could never upgrade. No attacker chooses the coding, and a leader must send six times what it
gets stored. So they stay allowed, and the threat model gives the cost. Rationing sets was bug 228.

**A full disk.** Reporting only when a witness is dropped from memory would leave a restart to lose the others in silence. So the event comes at the first refusal, and is called `evidence_unsaved`, since the witness may yet be saved.

## Wrong guesses

- I meant to delete the thread that closes the store. A close still syncs, and a stop must not wait for a hung disk (bug 230), so the bounded wait stays as `closing.rs`.
- The bound on witnesses in memory also counted those that only wait for a sync. One block coded 1:1 could have reached it on a sound disk. The node now syncs at half of the bound.

## Tests

These keep their faults, and assert the new promise.

| old name | now |
| --- | --- |
| `an_unfinished_version_leaves_one_lower_witness_for_each_doubling_of_its_stored_sets` | `an_unfinished_version_leaves_every_header_and_a_shred_of_its_first_and_last_sets` |
| `a_version_of_small_sets_leaves_few_witnesses_however_often_it_stalls` | `…_leaves_one_whole_shred_however_often_it_stalls` |
| `one_shred_of_each_set_of_a_slot_leaves_one_witness` | `…_leaves_one_whole_shred` |
| `an_unfinished_version_survives_a_crash_just_after_its_latest_shred` | `a_crash_loses_the_witnesses_of_its_last_moment_and_none_that_is_a_second_old`; this is a limit, and no fix |
| `a_stop_does_not_write_the_witness_of_an_idle_version_again` | `an_idle_version_costs_one_sync_and_then_no_write` |
| `pauses_that_write_only_lower_sets_count_among_the_eight` | `no_number_of_pauses_keeps_a_header_from_being_saved` |
| `slots_that_a_moving_chain_skips_leave_no_witness_by_falling_idle` | `…_leave_one_witness_for_each_shred` |
| `a_stop_leaves_the_lower_witnesses_of_an_unfinished_version` | `a_stop_leaves_the_earlier_headers_of_an_unfinished_version` |
| the contract's `a_dropped_block_leaves_a_witness_of_its_last_set` | `a_dropped_block_keeps_its_witnesses_and_leaves_no_others` |

`no_relay_sends_a_shred_to_a_node_twice_in_one_wave` now counts shown headers. `nodes_with_hung_disks_…` lets one more write through, the witness. `the_sets_of_a_rooted_block_keep_no_witnesses` has no rival in its slot any more.
The model store now loses unsynced witnesses in a crash.

These went, since a prune makes no witness and there are no spare pages: the contract's `lower_witnesses_are_kept_like_the_others`, `a_lost_block_of_small_sets_leaves_one_witness` and
`a_lost_block_leaves_a_lower_witness_for_each_doubling_of_its_sets`, and the old store's tests of its witness files. The log's own tests have power cuts, a full disk and a drive that reads nothing.

- `a_witness_that_makes_room_for_a_later_one_survives_a_power_cut`
- `a_prune_whose_reads_fail_takes_no_block_without_its_witness`
- `a_witness_that_a_start_could_not_read_is_not_overwritten`
- `older_witnesses_are_found_in_turn_whatever_the_gaps_between_their_slots`
- `endless_versions_of_a_slot_leave_two_older_witnesses`
- `a_witness_that_a_full_disk_has_no_room_for_is_written_once_a_prune_has_made_some`
- `a_full_disk_and_a_restart_lose_no_witness_that_was_on_the_disk`
- `a_prune_on_a_full_disk_loses_no_witness_although_the_reserve_takes_all_that_it_frees`
- `the_witness_of_an_unfinished_version_survives_a_full_disk_and_a_restart`
- `the_spare_pages_serve_every_time_that_the_disk_fills_and_take_nothing_from_the_reserve`
- `a_witness_that_finds_the_spare_pages_used_up_survives_a_full_disk_and_a_restart`
- `a_full_disk_is_freed_of_its_forks_and_keeps_a_witness_of_each_of_their_sets`
- `a_full_disk_is_freed_of_its_forks_and_keeps_their_lower_witnesses`
- `no_power_cut_in_a_prune_takes_both_a_block_and_the_witness_of_its_last_set`
- `no_power_cut_in_a_prune_takes_both_a_block_and_its_lower_witness`
- `no_power_cut_in_a_prune_takes_both_a_set_and_its_witness`
- `lower_witnesses_leave_the_spare_pages_alone_and_are_written_once_there_is_room`
- `lower_witnesses_survive_a_full_disk_and_a_restart`
- `lower_witnesses_are_written_once_there_is_room_although_the_chain_has_halted`
- `no_power_cut_leaves_witnesses_of_a_rooted_block_or_takes_them_before_it_is_held`
- `a_lost_slot_costs_a_sync_of_its_file_and_shares_one_of_its_bucket`
- `the_lower_witnesses_of_one_prune_share_their_syncs`
- `a_prune_frees_inodes_for_blocks_and_its_lower_witnesses_wait_for_more`
- `a_confirmed_witness_survives_a_power_cut_wherever_an_earlier_write_to_its_bucket_was_killed`
- `a_prune_whose_reads_fail_takes_no_block_without_its_lower_witness`
- `a_prune_waits_for_a_drive_that_goes_down_between_the_witnesses_of_a_block`
- `a_prune_on_a_flaky_drive_takes_no_block_without_its_witness`
- `a_prune_on_a_slow_and_flaky_drive_takes_no_block_without_its_witness`
- `a_prune_on_a_slow_and_flaky_drive_keeps_the_lower_witness`
- `a_prune_on_a_flaky_drive_keeps_the_highest_witness_and_the_lower_one`
- `a_prune_on_a_flaky_drive_keeps_the_set_before_a_last_one_with_a_bad_sector`
- `a_bad_sector_in_the_only_set_does_not_stop_a_prune`
- `a_prune_does_not_try_for_long_if_bad_sectors_are_slow_to_fail`
- `a_damaged_block_is_pruned_on_a_flaky_drive`
- `a_witness_survives_a_bad_sector_in_the_only_set`
- `the_next_set_stands_in_for_a_lower_one_with_a_bad_sector`
- `bad_sectors_in_a_lower_set_and_the_next_do_not_stop_a_prune`
- `a_lower_witness_survives_bad_sectors_in_its_set_and_the_next`
- `a_stop_on_a_full_disk_gives_a_spare_page_to_the_highest_witness_of_each_idle_version`

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

- **E1.** A node that has two conflicting headers of a slot's leader makes a proof. It sends the proof on, stores it, and tells its client once that is durable.
  - It writes a *witness* of every set that it takes or signs. That is the signed header if it has the set before, and otherwise a whole shred, as for a block's last set.
  - It also writes a shred of each set that it does not take, if the signer may have led the slot and is within [its ration](../docs/threat-model.md#evidence).
  - While the client has yet to name the slot's leader, it waits 4 s before it makes a proof. Without the slot's epoch it makes one only against the signer of two blocks that it holds.
  - It keeps a slot's witnesses until it forgets the slot (D11), unless all are of the rooted block, or it has a proof against their signer that is not weak (E2).
  - **No block is complete before the witness of its last set is durable.** The block's own commit carries it, so no queue can drop it.
  - Nothing waits for any other witness, and those are [bounded](../docs/threat-model.md#evidence). The next block's sync makes one durable, and if no block comes, the node syncs within 1 s. If the disk refuses it, the node tells its client.
  - It *notes* on disk who led a slot, wherever it could not work that out again. It keeps the note for ever, unless the slot's block is rooted, or the slot is forgotten and has no proof.
    Once a fixed set has an end, a start adds the notes that its witnesses lack.
  - It compares a slot's versions whenever one is completed, given up, dropped or rooted, when the leader becomes known, and when it starts.
    No budget limits that. What peers merely show it is compared with the store within a budget for each peer, which pays only for the comparisons that leave no new evidence.
