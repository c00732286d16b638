# Only a command makes a folder, and every process needs a floor

## The problem

A validator could sign a slot twice in three known ways, each shown on real processes:

- **151.** It started before its disk was mounted, made a new folder, and the mount then hid that folder.
- **324.** Under consensus, it was restored from a backup, whose floor and record were old.
- **325.** On the clock, its disk was wiped and its clock was 10 s back.

All three have one cause. A process took what it found for the truth: an absent folder for a first start, a record for the latest, and a clock for right.
Twenty-two bugs were of this kind. The mount file had grown to 468 lines in trying to tell a late mount from a new disk, and still could not.

## Who makes a folder

`kestrel format` and `Node::format` do, and a start never does. An early start and a first start see the same thing, and now both fail. There is no
`--if-missing`, since that would be the old behaviour under a new name. The mount file, the reading of `/etc/fstab`, three settings and six errors went.

By itself this closes 151. It does nothing for 324 or 325.

## Who says which slots are unused

The table is from reasoning, but for its first and last rows, which the tests ran. Only the last row was built.

| rule | wiped disk, clock back (325) | backup, consensus (324) | backup, clock back | calls |
| --- | --- | --- | --- | --- |
| before | signs twice | signs twice | signs twice | one for a new disk, under consensus |
| A new folder needs a floor. | safe | signs twice | signs twice | one for a new disk |
| That, and each process under consensus. | safe | safe | **signs twice** | the same, and one for each start under consensus |
| The named root serves as the floor. | signs twice above the root | the same | the same | none |
| Peers say what the key has signed. | signs twice if the holder is away | the same | the same | none |
| **Each process, on both schedules.** | safe | safe | safe | one for each start |

The third row was the plan. But a backup that was taken at time T, and is started with the clock at T, gives a process exactly the inputs of an ordinary
restart at T. No rule inside the node can treat the two differently. So the word must come from outside, at every start. A restarted node needs its client
anyway, to be told the root.

The one rule also made the record's owner needless (`Instructions::signer`, the fix of bugs 193 and 209). The stored floor, the record of signed slots and
the bar on slots that began before the process all stay. They can only refuse more, and they still protect a client that gives 0 at every start, unless its disk is old too.

A floor of 0 rules nothing out, so it is not written. A launch therefore costs no sync.

The cost is that a restarted validator skips its slots until it is told. So the status, the log, a gauge, an alert and the refusal all say so, and name the command.
`kestrel allow-signing --now` takes the floor from the node's clock. It is never the default, since it is the operator's promise that the clock is right.

A remote signer needs no rule of its own. Its node asks for no signature without a floor, so restoring both together is safe.

## A fresh `kestrel init`

Its nodes must publish and become ready with no further command. Where can its word, "this key and this cluster are new", be kept?

| place | what brings it back when it is no longer true |
| --- | --- |
| a key in the config | every restart |
| something that `format` writes | a wipe |
| a file that the first start removes | a backup from before the first start |
| **that file, bound to its own inode and time of change** | only a snapshot of the whole disk from before the first start |

The last is `cli/src/launch_note.rs`. The library and the store know nothing of it: `kestrel node` just makes the two calls. Under consensus it gives no floor, since the engine does.

## What is left

- A false floor. That includes `--now` under a clock that is behind, and a floor from a record that was restored with the node.
- Two processes with one key, and a snapshot of a machine's memory, which brings back a process that has its floor.
- A disk snapshot from between `init` and the first start brings the note back. Signing twice then takes a clock that is set back as well.
- A node of `init` whose first start comes after blocks are final takes the note's "no block is final" for its client's word, until it is given a root.
- A signer whose records are restored no longer guards against a node that has been broken into.
- A second formatted folder at the same path is now taken for an old copy, where the mount file refused it. The node starts on it, and signs nothing twice.
- The mount file also showed that a wiped disk had run before. Without it, bug 106 (a replay is answered once) applies to every wiped disk, as its page always said.
- A floor that is too high stays until the folder is replaced. The command refuses one that is over an hour ahead.

## What failed

- **`format` was not durable.** It synced the identity, but not the folder's own name, which a start used to do. Three of 1,000 explorer seeds cut the power between the two.
- **The launcher formatted one node's folder while it started another node.** The new process shared the folder's lock until its `exec`, and a node was refused as
  "in use". All folders are now made before any process starts.
- **`kestrel publish` waited through three slots** before it reported the missing floor.
- The explorer could not have found 324 or 325. Its engines held back after a restore, and its clocks were right. They no longer hold back, and each
  crash now brings a start on the side with the clock set back (`faults/false_start.rs`). Whole runs still have right clocks.
  With the old rule put back, 18 of the first 24 seeds sign a slot twice.

## Tests

| bug | test |
| --- | --- |
| 151 | `a_node_does_not_start_before_its_disk_is_mounted` |
| 324 | `a_restored_backup_signs_no_view_twice_with_or_without_a_remote_signer` |
| 325 | `a_wiped_disk_and_a_clock_that_is_set_back_sign_no_slot_twice`, `a_process_whose_clock_is_behind_needs_a_floor_whatever_its_disk_has` |
| a backup and a clock | `a_restored_backup_and_a_clock_that_is_set_back_sign_no_slot_twice`, `a_backup_from_before_the_first_start_does_not_launch_again` |

### Rewritten

| old | new |
| --- | --- |
| `a_node_does_not_start_before_a_disk_that_has_the_directory_of_its_mount_file` | `a_start_makes_no_directory_on_the_way_to_its_folder` |
| `a_node_without_a_mount_file_does_not_start_before_a_disk_that_fstab_does_not_list`, `a_program_that_names_no_config_may_not_keep_the_file_deeper_in_the_data_disk` (151) | `a_node_does_not_start_before_its_disk_is_mounted` |
| `a_node_that_has_lost_its_disk_and_kept_its_mount_file_does_not_launch_again` | `a_node_that_has_lost_its_disk_does_not_launch_again`, which holds only without the launch window |
| `a_configured_signing_floor_binds_from_the_start` | `a_signing_floor_bars_the_slots_before_it` |
| `a_leader_signs_no_slot_twice_after_a_crash_or_on_an_empty_disk`, `the_record_of_another_key_lets_a_leader_sign_nothing_until_it_is_given_its_own_floor` | The same names. After the restart they give a floor of 0, and assert that the stored record and floor still bind. |
| audit: `a_first_start_waits_for_a_disk_that_fstab_lists` | `a_first_start_waits_for_its_disk` |
| audit: `a_mount_file_in_the_mount_point_lets_no_slot_be_signed_twice`, `a_mount_file_deeper_in_the_disk_lets_no_slot_be_signed_twice` | `a_late_mount_that_hides_a_folder_lets_no_slot_be_signed_twice` |
| audit: `a_disk_that_is_mounted_over_a_running_node_is_neither_changed_nor_used` | The same name. It no longer expects a start on the other folder to be refused. |
| audit: the test `signed_twice` of `test_consensus.py`, and the rule `leaders_keep_to_their_floor` | Stricter: a restored node, and every process on either schedule, must refuse until it is told. |

Other tests only gained a floor after a restart, or a `format` after a wipe. Shared fixtures give a floor of 0, so that the record and the clock stay under test.

The seed of bug 321, in `a_node_that_is_restored_from_an_old_backup_catches_up_within_its_limit`, tells another story now and passes. That is not a fix.

### Gone with the mount file

These tested how the file was compared or where it could lie. A start without its folder now fails whatever the layout.

- `a_node_that_cannot_write_its_mount_file_does_not_touch_its_folder`
- `a_folder_may_be_wiped_or_another_be_named_but_its_path_may_not_lead_elsewhere`
- `two_nodes_that_share_the_file_each_notice_that_their_disk_is_gone`
- `a_folder_that_is_reached_by_another_path_must_still_be_in_its_place`
- `a_nodes_directory_may_move_but_its_folder_may_not_lose_its_own_mount_meanwhile`
- `a_directory_that_moves_must_bring_its_folders_mount_although_it_once_used_another_folder`
- `a_tree_that_moves_must_bring_the_mount_of_a_folder_beside_the_nodes_directory`
- `a_tree_that_moves_must_bring_the_mount_of_a_folder_that_a_link_leads_to`
- `a_tree_that_moves_must_bring_a_mount_that_is_inside_another`
- `a_first_start_is_refused_only_under_a_listed_mount_that_has_yet_to_be_made`
- `the_file_may_not_be_directly_in_the_mount_point_unless_the_config_is_on_that_disk`
- `the_kernels_escapes_are_undone`
- audit: `a_container_that_is_given_its_data_folder_starts_whatever_its_fstab_lists`, `a_mount_file_may_be_in_the_mount_point_if_the_config_is_there_too`
