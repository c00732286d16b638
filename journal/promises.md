# The list of promises, and what has changed in it

## Promises that were changed after `8f3efd57`

These are changes of what is promised, and not fixes. The changelog has their upgrade steps. P1 to P12 are the brief's, and have not changed.
The list as a whole has not been checked again since.

| | what is promised now |
| --- | --- |
| P15, P16 | A node that is given only true floors never signs a slot twice, whatever its disk and its clock. |
| P18, P19 | No process signs until its client has given it a floor, on either schedule. The stored floor never falls, but allows nothing by itself. |
| P20 | `Publish` may refuse, having signed nothing, a block that the network cannot carry. |
| P29, P34 | No proof is withdrawn. A proof is told once, and once more if it becomes confirmed. A slot whose leader is unknown can have one for each key with stake. |
| P44, P46 | The root that was named last is fetched first. A right root that wrong ones were named after may have to be named again. A root that nobody has stays until it is passed or taken back. |
| P48, P50 | A node is ready once it holds the root that its client has named since it started, whatever its peers say. A fifth version of a slot needs a named root. |
| P49 | A current node lacks no block that has been final for longer than `max_root_age`, plus its clock's error. |
| P62 to P64 | No kill, power cut, failed sync, full disk or single bad sector keeps a node from starting. A folder that lacks a file, or whose files differ in age, is refused, and `kestrel recover` rebuilds it. |
| P73, P114 | The store keeps the limit, by putting off bulk writes. Catching up passes it once the archive has taken nothing for 30 s, or for 2 s if live blocks have broken it. Blocks that do not connect are no longer held to half of it. |
| P74 | Nodes can share an archive, but no longer share objects in it. |
| P89, P90 | No epoch changes a leader. Nothing is taken unasked beyond the known epochs. A late epoch voids only blocks that were taken by their ids. |
| P92 | Memory stays flat, and what a forgotten epoch leaves in the folder does not depend on its size. That the folder stays flat is broken by bug 370. |
| P93 | Epochs have no files of their own. A folder that has lost one is refused, like any that has lost a record. |
| P97, P112 | A follower is current only while its root is recent. No peer can make a node ready or current, unless it is a trusted upstream. |

## The tests that changed after `1e09b006`

This check covers the changes up to `e10da680`, and the later ones in the last three rows. It was made independently of them. Three tests had become weaker, and are restored.

| test | verdict |
| --- | --- |
| `nodes_that_hold_another_version_of_the_parent…` | **Weaker, bug 465.** Repair had been switched on. Without it, none of 28 nodes connects an honest child of an equivocated parent. With it they take 1.14 s, against 0.36 s for a parent that was only hoarded. |
| `claiming_a_huge_shortfall…` | **Weaker, bug 466.** It bounded each partner, and no longer the total. One liar draws 4,300 to 4,900 shreds of a 300 kB block, where the last resort sends it 1,788. |
| the explorer's engine | **Weaker.** Once the faults had ended, it named each root as the last under consensus, which takes a mistaken root back. So the node no longer had to give that up by itself. It must again, and 200 fresh seeds pass. |
| bug 171 | Its seeds were cut from 400 to 30. The other 370 were run once, and none was late. |
| bug 66 | It has a harsher fault, and stays marked. None of the old test's 293 further seeds was late. |
| bugs 110, 175, 249, 362 and 381 to 383 | Rightly unmarked, with the same limits and seeds. The flood of 110 now uses every lap's map. |
| bugs 400 and 401 | These are regressions. Their limits are kept, and their marks excuse no other assertion. |
| `silence_draws_three_laps…`, `statuses_grow_neither…` | The rules changed, and so did the limits: from 400 to 520 ms of the spare rate, and from six partners to eight. |
| the audit's `partners_push_only…` | It tries blocks until one passes, so it would miss an occasional needless push. `sets_that_a_node_has_acknowledged…` checks that in virtual time, and has become stricter. |
| the rest for later waves and the ancestor wave | They keep their faults, or their packets no longer exist. In `hoarding.rs`, slots 20 and 63 now add little, since the parent spreads before its child is made. |
| the explorer's model, the checker, folding, bug 203, the lanes' stalled writes, `5d300aea` and `5ba47623` | Sound, by reading. |
| the checker's premature reports (`71a762f8`), the range's wait for readiness (`28537ac7`), the order of votes (`1cd96225`) | Sound, by reading. One lane is judged as before, and a doubled vote still fails. |
| `strangers_that_ask_for_all_they_can…`, `a_trickle_does_not_put_off_repair_by_taking…` | Sound, by reading. Each keeps its limit, and gains an assertion. |
| bug 480 | Rightly marked, with its load and limits. Its unmarked companion has no upper bound, so it would not notice if every block were refused. |

The [recorded fault run](checking-the-told-ledger.md) was repeated at `2442f33e`, with one lane, 15% loss and fewer large blocks: once on the clock and twice under consensus.
It kept every promise, over 944 blocks, 28,855 reads and 44 kills. [The trials of the log](log-trials.md) lost nothing in 1,104 kills, 674 power cuts, 112 bad sectors and 25 recoveries.

Two alarms were the drivers' own.

- **`NoEpoch` under consensus.** A client that had been held back for 12 s opened slot 313 when it had given epochs only up to slot 299. The epoch was confirmed 5 ms later.
  The checker now allows that answer exactly if no confirmed epoch covers the slot, and the old record passes.
- **55 reads that were `UNAVAILABLE`.** The injected disk faults match files by path, and a new folder's name made them hit the archive too, whose reads sync. Every block was read back in the end.
  With the folder renamed, the same seed had none.

## The promises of `cfd07c8`, as they stood at `8f3efd57`

An independent review listed all that the brief and the documents promised at `cfd07c8`. The list is fixed: a later document cannot weaken it.
It was last checked at **`dce9fa4`**, after the last change of the code, on plain node processes under load and faults, by 253 runs of the review's own fault trials, which are not in this repository.
[The journal](audit.md#the-promises-at-dce9fa4) has the totals and the alarms of that check, and of those before it.

83 promises held, and 35 are broken. A promise is broken if a [known issue](../docs/known-issues.md) breaks it, or a fix has narrowed it, whatever the trials saw; the numbers
are those bugs'. The last column is from the check at `2430dbf`. It names the review's trials, then [the audit](../docs/testing.md#the-audit)'s tests, and then what was not checked.
A † marks a trial that raised a false alarm or ran out of time on the overloaded machine, and held in a second run.

| | promise | verdict | evidence |
| --- | --- | --- | --- |
| | **The brief** | | |
| P1 | Complete means exactly the signed bytes. | held | every trial |
| P2 | Every shred is checked against the signed root. | held | `strangers`; audit: `forgeries`, `altered` |
| P3 | Versions are never combined. | held | `twins`, `split_versions`; audit: `interleaved` |
| P4 | Every node reports an equivocation. | **broken**: 80, 86, 187, 189, 318 | held in `both_versions`, `late_versions`, `views_proof_away` |
| P5 | A proof is sound, and accuses no honest leader. | **broken**: 85, 210, 290, 293 | held in `many_proofs`, `late_epoch`; audit: `most_of_the_stake` |
| P6 | At 15% loss with a tenth down, 99% complete within 1 s, unrepaired. | **broken**: 66, 171, 175, 182, 249, 258 | held in `slow_leaders`, `a_tenth_down`, `waves`, `rolling_restart` |
| P7 | The rest complete or report the slot within 3 s. | **broken**: 69, 138 | held in `a_tenth_down`, `views_waves` |
| P8 | Late shreds change nothing. | held | `strangers`, `late_versions` |
| P9 | A restart keeps the rooted chain. | held | held in `power_cuts`, `killloop`, `newcomer_is_killed_while_it_syncs` |
| P10 | The root and its ancestors are never pruned. | held | `storm`, `archive_kills` |
| P11 | Losers go only after the root moves. | held | held in `storm`, `stall` |
| P12 | Twenty forks of 8 MB fit, and are pruned promptly. | **broken**: 282 | held in `twenty_forks` |
| | **Publishing** | | |
| P13 | `Publish` succeeds only once the block is sent and stored. | held | `power_cuts`, `views_power_cuts` |
| P14 | An unfinished `Publish` makes no block. | held | `unfinished` |
| P15 | A node never signs a slot twice. | **broken**: 151 | held in `sign_again`, `leader_killed_while_it_signs` |
| P16 | On the clock, not with a lost disk either. | held | `sign_again` |
| P17 | A slot signed under a fast clock bars no earlier one. | held | `future_block` |
| P18 | The signing floor is durable, and never falls. | held | `restored`; not for a block under way |
| P19 | Under consensus, only rising slots are signed, and none without a record or floor. | held since bugs 131, 193 and 209 were fixed | `leader_kills`, `usurper`; `a_block_that_is_still_open_is_given_up` |
| P20 | A rightful `Publish` is taken, and a wrong one gets its code. | **broken**: 207, and narrowed by the fix of 48 | `codes`† |
| P21 | `Publish` always ends. | held since bug 159 was fixed | `hung_disk`, `publish_stalls`; `a_publisher_gets_an_end_although_the_disk_hangs` |
| P22 | A block whose answer was lost can be read by its slot. | held | `views_power_cuts` |
| | **Events** | | |
| P23 | Events come in order, with none missed. | held | `subscribers`† |
| P24 | `connected` means that all ancestors are held. | held | `storm`, `parents` |
| P25 | `rooted` comes in order, once durable. | held | `storm`, `power_cuts` |
| P26 | On the clock, every slot has a verdict within 3 s. | held | `clock_steps`, `waves` |
| P27 | `missing` is true. | held | `storm` |
| P28 | A subscriber that resumes misses nothing. | held | `resume` |
| P29 | A replay has the proofs, and what was dropped. | held | `resume`, `lost_proof` |
| P30 | A replay says only what is true. | held | `storm`, `long_chain`† |
| P31 | A slow subscriber is cut off, and slows nothing. | held | `subscribers`†; audit: `never_reads` |
| P32 | A replay waits for a damaged block, and then fails. | held | `replay_damage` |
| P33 | `StreamBytes` gives verified bytes with no gap. | **broken**: [narrowed](#promises-that-a-fix-has-narrowed) | `storm`, `one_failed_name_sync`, `odd_settings`† |
| P34 | A proof is told once, kept, and given to nodes that were away. | **broken**: 80 | `many_proofs`, `unstored_proof` |
| P35 | No node completes an invalid version. | held | audit: `badly_coded` |
| P36 | `pruned` and `ListForks` are true. | **broken**: 282 | held in `storm`, `twenty_forks` |
| | **Reading, and the root** | | |
| P37 | `GetBlock` gives the right block, whole. | held | `slow_readers`, `storm` |
| P38 | `NOT_FOUND` is never said of a final block. | held | `minority_empty`, `stale_ready` |
| P39 | Damage is never returned, and is mended. | held | `scrub`, `rot_everywhere`, `failing_disk` |
| P40 | `AwaitBlock` and `Fetch` bring the block. | held | `stalled_root_gap`, `next_slot_await` |
| P41 | No value in a call harms the node. | held | `parents`, `huge_slots` |
| P42 | `GetStatus` is true. | held | `storm` |
| P43 | `rooted: true` is durable. | held | `power_cuts` |
| P44 | A named root is fetched from any distance. | **broken**: 216, 245, 265, 310 | held in `archive_down_gap`, `full_of_forks`, `far_root_*` |
| P45 | Naming an old root changes nothing, and a wrong one is refused. | held | `chaos_*`, `codes`† |
| P46 | A root that nobody has is given up. | **broken**: 105 | held in `wrong_start`, `mistaken_root_far_ahead` |
| P47 | Blocks on losers, and unfinished ones, leave nothing. | held | `parents`, `unfinished` |
| | **Readiness and recovery** | | |
| P48 | A node is not ready below a named root. | held | `minority_empty`, `chaos_*` |
| P49 | On the clock, it is ready only when it has caught up. | **broken**: 29, 257, 292, 317 | held in `readiness`, `pause`; `founders_that_have_become_a_minority` (bug 130); `founders_whose_clocks` (bug 167); `a_peer_that_is_catching_up` (bug 224); `nodes_with_hung_disks` (bug 234); `nodes_that_cannot_write_a_root` (bug 255) |
| P50 | It becomes ready again by itself. | **broken**: 231, 273, 298, 302, 310, 319 | `killloop`, `whales`, `halt`, `replay_*` |
| P51 | Each change of readiness is told. | held | `readiness`, `broken_paths`† |
| P52 | Stepping the clock is safe. | **broken**: 207 | held in `clock_*`; the skipped slots were not counted; `a_launched_cluster_is_ready_again` (bug 183) |
| P53 | A node with other settings says so. | held | `other_settings` |
| P54 | SIGTERM is clean. | held | `storm`, `archive_stuck` |
| P55 | A node never dies unasked. | held | every trial |
| P56 | An overloaded node says so, and recovers. | held | `overload`; not the capacity, and see P113 for its memory |
| P57 | A leader leaves no member out. | **broken**: 171 | `later_waves`, `broken_paths`† |
| P58 | A hoarded parent is sent on by the next leader. | held | audit: `hoarded_parent` |
| | **Storage and the archive** | | |
| P59 | What was confirmed survives a power cut. | held | held in `power_cuts`, `first_start`; audit: `mounts` |
| P60 | A full or failing disk changes nothing, and the node recovers. | held | `full_disk`, `full_of_forks`, `failing_disk`; `a_disk_fault_lasts_while` (bug 256) |
| P61 | A wrong folder is refused, and not harmed. | held | `refusals` |
| P62 | A damaged file is mended. | held | `refusals`, `files`† |
| P63 | With both states lost, no block is. | **broken**: 246, 262, 275 | `files`† |
| P64 | A copy of a running node's folder opens. | held | `storm`, `chaos_*` |
| P65 | Opening does not grow with the history. | held | `archive_stuck`, `huge_slots` |
| P66 | `inspect --verify` finds every flaw. | held | `scrub`, `archive_kills` |
| P67 | A local block goes only once it is verified in the archive. | held | `archive_power_cuts`, `archive_flaps` |
| P68 | Archived blocks are read and served. | **broken**: 225 | held in `archive_catch_up`; for one peer from a slow S3 since bug 200 was fixed: `slows3`, `a_node_outruns_a_chain`; for a few peers: `nodes_that_catch_up_at_once` |
| P69 | A node keeps up while its archive is down. | held | `archive_down_gap`, `archive_added`, `archive_stuck`, `return_while_the_archive_is_down` |
| P70 | Only its own archive is used. | held | `archive_swaps`, `archive_unmount` |
| P71 | A damaged object is never returned, and is mended. | **broken**: 314 | held in `archive_damage` |
| P72 | A damaged block holds up no later move. | held | `archive_owed` |
| P73 | With its archive up, a node stays within its limit. | **broken**: 266, 267, 314, 321 | held in `small_disk`; `awaited_ancestors_of_a_named_root` (bug 248); not with a slow archive |
| P74 | Nodes can share an archive. | held | `archive_kills` |
| P75 | An archive can be moved or replaced. | **broken**: 315 | held in `archive_swaps`, `refusals` |
| | **Joining late, and slots that follow consensus** | | |
| P76 | A start needs no history, and is durable. | held | `views_power_cuts`, `late_join`† |
| P77 | Another start replaces one that is not held. | held | `wrong_start`, `mistyped_start` |
| P78 | Nothing before the start is denied or missing. | held | `replay_before_start`, `joiner_files`† |
| P79 | A joiner keeps the ancestors that it has. | held | `odd_starts`†; audit: `keeps_the_ancestors` |
| P80 | Filling in is durable, and needs no epoch. | held | `fill_in_*` |
| P81 | The five promises hold under consensus. | **broken**: 80, 85 | held in `fast_views`, `storm_views` |
| P82 | Exactly the opened slots get verdicts. | held | `fast_views`, `rounds`, `views_kills`† |
| P83 | Gaps in the numbering cost nothing. | **broken**: [narrowed](#promises-that-a-fix-has-narrowed) | `huge_slots`, `extreme_slots` |
| P84 | Early shreds are handled at the opening. | held | `staggered`, `big_views` |
| P85 | The calls have no required order. | held | `halts`, `unnamed_tip` |
| P86 | An id is enough to fetch and root a block. | **broken**: [narrowed](#promises-that-a-fix-has-narrowed) | `old_ids`, `replay_*` |
| P87 | In an opened slot only the leader's block counts. | held | `usurper`, `block_planted_in_a_coming_round` |
| | **Epochs and followers** | | |
| P88 | An epoch needs no restart, and is durable. | **broken**: [narrowed](#promises-that-a-fix-has-narrowed) | `move`, `chaos_*` |
| P89 | A late epoch voids the wrong blocks, and only those. | **broken**: 290 | held in `late_epoch`, `epochs` |
| P90 | Nothing is taken or led after `last_slot`. | held | audit: `after_the_last_slot` |
| P91 | No validator's entry harms an epoch. | held | `entries_that_copy_others`; audit: `own_entry` |
| P92 | An epoch at every height keeps memory and the folder flat. | held | audit: `at_every_height`, `outlast` |
| P93 | A lost epoch file is noticed, and taken again. | held | `epochs`; only that it recovers |
| P94 | A newcomer catches up after every founder has gone. | held | `handover`, `whole_set_is_replaced` |
| P95 | A follower has the same promises, but for the time limits. | **broken**: 80, 102, 162 | held in `chaos_followers`, `upstream_that_poses_as_another` |
| P96 | A follower leaves a failed feed within a second. | **broken**: 309, 319 | held in `feeders_that_withhold_in_tiers`, `follower_failover` |
| P97 | A follower is ready only behind a ready upstream. | held | `followers_cut_off_together`, `follower_that_gets_no_shreds`; bugs 32 and 161 were fixed after that commit |
| P98 | Only those whom the policy allows are fed. | held | audit: `a_feed_goes`; not the time |
| P99 | Followers cannot make a validator late. | held | `greedy_followers`, without limited links; the tests of bug 58 |
| P100 | A newcomer needs one upstream, and nodes change roles. | held | `newcomer_without_epochs`, `chaos_halves` |
| | **Signers and security** | | |
| P101 | A bad signer only spends the slot. | **broken**: [narrowed](#promises-that-a-fix-has-narrowed) | `signer_that_is_silent`; audit: `a_bad_signer` |
| P102 | `kestrel sign` never signs twice. | held | `signer_under_a_thief`, `signer_with_a_damaged_record` |
| P103 | Signer and node may restart, and a second signer takes over. | held | `chaos_signers`, `signer_that_was_replaced_comes_back` |
| P104 | A transport key signs no set, and can be replaced. | held | audit: `a_stolen`; not the time |
| P105 | Changes need the token, and TLS beyond loopback. | held | audit: `need_the_token`, `beyond_loopback` |
| P106 | Clients without the token are bounded. | held | `fdlimit`, `readers`, `stalled_streams` |
| P107 | A stranger's datagrams change nothing. | **broken**: 102, 106, 109, 162, 281, 320 | held in `strangers` |
| P108 | Safety needs no honest majority. | **broken**: 85 | held in the audit's `most_of_the_stake`, `only_peer` |
| P109 | A node cannot be aimed at a third party. | held | audit: `a_silent_address`, `a_feed_goes` |
| P110 | A hostile leader's versions are bounded, and starve no other slot. | **broken**: 110, 111, 191 | held in the audit's `flooding_leader`, `twenty_versions` |
| P111 | Relays that withhold lose their duty, and are covered for. | **broken**: 139 | held in the audit's `a_withholder`, `parent_that_garbles` |
| P112 | Under a third of the stake cannot decide readiness. | held | audit: `a_quarter_of_the_stake`; `a_minority_that_denies_a_final_block` (bug 257) |
| | **Bounds and operations** | | |
| P113 | Memory stays within 160 MB. | **broken**: 141, 203 | `memory`: up to 175 MB at starved nodes; held in `hung_disk`, `bigcatch` |
| P114 | Disk above the root is bounded. | **broken**: [narrowed](#promises-that-a-fix-has-narrowed) | audit: `twenty_versions`, `do_not_connect` |
| P115 | Few descriptors, or a blocked log, stop nothing. | held | `fdlimit`, `logs` |
| P116 | No datagram is over 1,432 bytes. | held | every trial; audit: `a_narrow_route` |
| P117 | Exit codes are as documented. | held | `refusals`; only three subcommands |
| P118 | Nothing crosses between clusters or wire formats. | held | `refusals`; audit: `forgeries`, `strangers` |

### Promises that a fix has narrowed

The documents now promise less than the list in these places, besides the known issues. Those of P20, P50, P73, P83, P86, P88 and P89 were seen in trials.

| | what the documents now allow |
| --- | --- |
| P20 | A leader that has been ready may refuse `Publish`, while more than a largest block of ended slots is unsent. So does one that was ready only by a launch, while a step of its clock has taken that back. A step that makes a slow clock right can do so until a root, or none, is named (207). |
| P73, P114 | A node that catches up goes over its limit after 2 s if its archive is slow. The new blocks that it takes meanwhile can keep it there until it has caught up. No limit counts the reserve and the latest witnesses, 31 MB together, or the 4 kB that each older or lower witness takes for ever. |
| P75 | A block that the archive has lost is not fetched again while the node is at its limit and its archive takes blocks no faster than the chain makes them. |
| P34 | If over a third of the stake is hostile, a slot whose leader is unknown can have a proof for each signer. |
| P50 | Nodes that restart together are ready only once a root has been named. If there is none yet, their clients must say so. |
| P83, P88 | `OpenSlot` and `AddEpoch` fail for a slot that the root has passed, while the chain's index is damaged there and cannot be mended. |
| P89 | A late epoch without `last_slot` voids a block or a proof that a later epoch might allow only if the call says that it is the latest. Otherwise it is refused, so a client that replays such epochs oldest first can stay behind (P86, P88). |
| P33, P101 | A piece of `StreamBytes` may come twice. A silent signer's block may fail as too late, if the node has not listened for 1.25 s without a pause. |

## The checks of each promise

A bare name picks Rust tests for `just test NAME`. The others go after `just audit -k` or `just trials -k`. Codes such as I5 are requirements of [the protocol](../docs/protocol.md) and of [a node](../docs/node-rules.md).
Each promise holds within [the known issues](../docs/known-issues.md).

### The five main promises

| | promise | checks |
| --- | --- | --- |
| 1 | A complete block is exactly the signed bytes, on disk. Every shred is checked, and versions are never combined (I1 to I5, I7). | `each_kind_of_bad_shred`, `versions_are_never_combined`, `a_badly_coded_block_is_invalid`, `complete_only_once_the_store_has_synced`; audit: `hostile`, `trust` |
| 2 | Every full node reports a leader that signs two versions, with a proof that it keeps. No honest leader is accused (E1 to E4). | `one_shred_to_one_node_convicts`, `versions_that_the_leader_keeps_apart`, `proofs_reach_a_node_that_was_away`, `a_proof_in_the_leaders_name`; audit: `equivocation` |
| 3 | At 15% loss with a tenth down, 99% of nodes complete each block within 1 s without repair. The rest repair it or report it missing within 3 s (T1). Links and processors must be able to carry the stream. | `promises::`, `when_every_acknowledgement_is_lost`, `a_node_that_hears_nothing`; audit: `through_loss` |
| 4 | Late and duplicate shreds change no completed block (I6). | `late_and_duplicate_shreds_change_nothing`; audit: `late_and_replayed` |
| 5 | A restart keeps the rooted chain. Only losers are pruned, and only after the root moves (D1, D2). | `losers_are_dropped_only_once`, `the_root_and_its_ancestors_are_never_pruned`; audit: `every_fault`, `twenty_forks` |

### Disks and restarts

| | promise | checks |
| --- | --- | --- |
| 6 | What was confirmed survives a kill, a power cut and a failed sync. | `a_power_cut_at_any_step`, `random_faults_of_every_kind`; trials: `power_cuts` |
| 7 | Damage is never returned or served, and is fetched again (D3). | `one_bad_sector_anywhere`, `a_damaged_block_is_fetched_again`; audit: `storage` |
| 8 | On a full or unmounted disk a node claims nothing falsely, and recovers. | `on_a_full_disk_a_node_relays`; audit: `full_disk`, `mounts` |
| 9 | A node on an old or empty disk catches up. Until then it is not ready, and denies no final block (D4 to D6). | `currency::`, `a_block_is_denied_only_when_the_root`; trials: `lost_disks` |
| 10 | A node can join at any final block, and fill in the chain before it (D7). | `a_node_starts_from_a_named_block`; audit: `joining` |
| 11 | A block leaves the disk only once the node's own archive has it. Catching up keeps to the disk's limit (D8). | `no_local_copy_goes_until`, `a_node_catches_up_from_far_behind_within`; audit: `archive` |
| 12 | Recovery and migration can be interrupted, and lose nothing that was sound. | `what_a_recovery_has_kept`, `every_old_format_comes_over_whole`, `leaves_the_old_folder_or_the_new` |

### Keys and operators

| | promise | checks |
| --- | --- | --- |
| 13 | Given true floors, a node never signs a slot twice, whatever its disk or clock (L1, S3). If it books, that holds for any floors and copies (B1 to B5). | `bookings::`, `a_restart_cannot_have_a_slot_signed_twice`, `a_restored_disk_signs_no_slot_twice`; audit: `signed_twice` |
| 14 | A signer may be slow or down, and `kestrel sign` signs no slot twice. A transport key signs no block, and can be replaced. | `a_failing_signer`, `an_epoch_replaces_a_stolen_transport_key`; audit: `a_signer_never`, `a_stolen` |
| 15 | One command makes a spare the validator, and no slot is signed by two hosts. | `no_faults_of_hosts_signers_and_keepers`, `no_slot_is_signed_twice_whatever_is_killed`; trials: `failovers`, `handovers` |
| 16 | A node that learns that its key is in use twice stops signing, and says so (M4). | `a_node_stops_signing_once`, `believe_in_a_twin`; trials: `by_mistake` |
| 17 | A validator that moves gets blocks within 5 s. Peers use only an address that has answered (M1 to M3). | `a_move_takes_under_five_seconds`, `a_strangers_address_gets_only`; trials: `moves` |
| 18 | SIGHUP reloads feeds, upstreams, credentials and the log level. A bad file changes nothing. | `a_bad_file_changes_nothing`, `a_new_token_ends`, `a_new_certificate`; trials: `reloads` |
| 19 | Over TCP, changes need the token. Beyond loopback, every call needs it and TLS. | audit: `need_the_token`, `beyond_loopback` |
| 20 | A full node names other settings, another wire format, a slow link and a narrow path (D10). | `a_node_with_other_settings_says_so`, `a_member_with_another_wire_format`; audit: `much_slower`, `narrow_hops` |

### Clients

| | promise | checks |
| --- | --- | --- |
| 21 | Each lane keeps the five promises. A cut's held tips are saved at once, and a dead lane holds back no other. | `lanes::`; trials: `lanes`, `power_cuts` |
| 22 | If slots follow consensus, exactly the opened slots get a verdict, and clocks need not agree (S1 to S5). | `every_opened_slot_and_no_other`, `nodes_whose_clocks_are_minutes_apart`; audit: `consensus` |
| 23 | An epoch changes the validators without a restart. A block that its slot's leader did not sign is voided (I8). | `nothing_slips_past_a_late_epoch`, `opening_a_slot_late_voids`; audit: `churn`, `epochs` |
| 24 | A node fetches the version that consensus names (T3). | `a_block_that_the_chain_needs`, `the_one_peer_that_has_a_block`; audit: `partition` |
| 25 | A subscriber resumes with no gap, and a slow one stops nothing. A range of blocks is whole, or ends with an error. | `deliveries::`; audit: `resume`, `never_reads`; trials: `outages` |
| 26 | A transport delivers the signed bytes with no disk, as [its guide](../docs/transport.md) says. | `transport::`; trials: `outages` |
| 27 | A vote cannot be forged, arrives at most once, and passes waiting shreds. | `votes::`; trials: `outages` |
| 28 | A follower gets every block, and fails over. A node feeds only whom its policy allows (F1 to F6). | `a_chain_of_followers`, `by_default_a_node_answers_no_stranger`; audit: `following`, `a_feed_goes` |

### The network

| | promise | checks |
| --- | --- | --- |
| 29 | Datagrams are as the protocol specifies, and fit any MTU from 1,280 to 9,000. | `path_sizes`; audit: `vectors`, `wire`, `fit_every_interface`, `narrows_under_load` |
| 30 | No peer or stranger can use up a node's memory, disk or link, or aim much traffic at a third party (R6, T4). | `endless_versions_of_a_slot`, `a_greedy_asker`, `an_address_that_never_answers`; audit: `flood`, `outnumbered` |
| 31 | An overloaded node says so, and catches up. Leaders of an overloaded network slow down (O1 to O4). | `a_node_with_half_the_link_or_processor`, `an_overloaded_network_delivers_most` |
| 32 | Memory does not grow with the chain or with the epochs (D9). | `long_chain::`, `do_not_grow_with_the_epochs` |
