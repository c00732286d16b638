# One log

Disk format 7 replaces the store of [store.md](store.md). [The manual](../docs/storage.md) describes the result.

## The problem

The old store had a file for each slot and about 20 kinds of file. Its files could disagree, and a running node healed them. That, its sampled witnesses
and its disk limit had caused 98 bugs, and each repair had added a file or a rule: its source had grown from 4,770 lines to 8,614. It was also the first
limit on lanes, since syncs of different files cannot be shared. With syncs of 10 ms it took 34 rooted blocks a second.

## What was measured

The example `limits` ran on `8f3efd57` and `9689ab10` in turn, three times each, on an idle virtual machine with 32 EPYC cores and ext4. The old store was given no witnesses, and 400 blocks
where the log had 4,000. Each block has a root of its own, which the old store cannot share with a block's sync.

| | old | the log | aim |
| --- | --- | --- | --- |
| syncs of the store before signing, and to complete a block | 1, 2 | 1, 1 | 1, 1 |
| blocks of 250 kB a second | 841 to 1,071 | 5,425 to 7,401, or 38 to 42% of a bare log | 2,000, or 80% |
| the same with syncs of 10 ms | 34 | 1,992 to 2,121, or 68 to 71% | the same; two runs of three just missed it |
| blocks of 100 bytes a second | 1,087 to 1,775 | 53,235 to 70,371 | |
| the same with syncs of 10 ms | 39 | 5,452 to 5,613 | |
| bytes for such a block | 13,363 | 1,852, or 889 without its witness | under 1,000 |
| a start on ten million small blocks, one run | | 187 ms and 28 MB | 1 s and 100 MB |

The bare log writes 4 GB/s from one buffer. The store copies, checksums and writes in turn on one thread, which is the likely gap. It was not profiled, since the target load is 80 MB/s.
The syncs were counted at the store, and not from `Publish` on real nodes.

**The log costs more space than the old store at ordinary rates.** Each commit takes two pages for its records, and a slow chain shares none. On real nodes a rooted block of 100
bytes takes 22.6 kB on the clock and 29.9 kB under consensus, against 12.1 kB, and an empty view takes 7.7 kB, against nothing. That is the price of never
touching a confirmed page and of keeping every record twice. Packing commits into sectors would not do, since many drives rewrite 4,096 bytes at once.

**The aim of 1 kB for a small block is missed** once its witness counts, which is a whole shred, twice. It could be left out if a tiny block's bytes were kept twice and in the
checkpoint, so that a prune could make the shred without a read. By arithmetic that gives about 940 bytes. It was not built.

## Choices

Only the chosen side of each was built. The others were rejected by argument, and have no figures.

| question | chosen | rejected, and why |
| --- | --- | --- |
| How does a pruned fork's space come back? | Holes. They need no room, and no position ever changes. | Copying what is live to a new segment needs room on a full disk, reads blocks, and moves what the index and the archive name. |
| Do versions share the bytes of a set? | No. A second version copies it, so each page has one owner. | With sharing, a prune must read the rooted block's manifest, which may be damaged or archived. |
| What follows a failed sync? | The frames since the last good one are durably erased, so the log has no gaps. | Writing them again would make failed writes take effect. Skipping them needs a second kind of frame, and makes a gap ambiguous. |
| How is a bad sector told from a torn tail? | A frame counts if each record page has one copy. An unconfirmed frame may then count, which is allowed. | A commit mark needs a second sync. |
| How is a stale last segment noticed? | By `head`, a lower bound that is written after the sync, and never waited for. | Nothing within the log can show it. |
| Where is the checkpoint? | In its own file, written by another thread. | At the start of each segment it would be on the way to `Complete`, and can be larger than a small segment. |
| What holds the index? | Sorted files, merged up to 4 MB, with every page twice. They repeat proofs and witnesses, which so stay local. | redb and SQLite had returned a flipped bit, and redb and fjall must be reopened after a full disk. One file for each segment needs memory for each. |
| How is the reserve kept? | As allocated space at the end of the last segment. | Space that a separate file gives up can be taken by anybody. |

## What failed

- **Allocating exactly what each write needs** was guessed to be free. Under `strace`, its 18,096 calls took as long as all the writes, 1.8 s. A commit of over 512 KiB now allocates ahead. Smaller
  ones still do not, so a full disk is noticed at once. The gain was not timed by itself on a quiet machine.
- **A start did not advance `head`.** It confirmed the tail's blocks, and a sector that was zeroed later then passed for a torn write. Seed 77 of the random fault test found it.
- **The reserve was lost in three ways.** A seal moved only its smallest part to the next segment. A restart forgot how large blocks are. Signed slots and notes, which the old store overwrote in place, used it up.
- **A start failed on a full disk** if it had to record a torn block (bug 343). The first fix let a checkpoint overtake that record (bug 348). A start also failed for one bad read beside a bad sector (explorer seeds 168 and 269).
- **A reader without the lock** failed when the node merged the index under it (bug 346).

## What remains

- A validator set that is forgotten stays in its segment (bug 344). With a set at every height that is about 130 kB a height for 500 members, until the segment moves to an archive.
- If a crash keeps `head` back, and a set of the last commit is then damaged and has a sector of zeros, its block is taken for torn. It was not rooted.
- A start does not read the segments before the checkpoint. One of those that is stale is found by a read or the scrub, and its blocks are fetched again.
- A disk that stays full keeps no more witnesses (bug 86).

## The tests of the old store

These keep their fault, and assert the new promise. The old fixed script became seeded ones (`script.rs`), checked against the model. `Frail::open` fails on any folder that needs recovery.

| old | new |
| --- | --- |
| `a_power_cut_at_any_step_loses_nothing_acknowledged`, `however_a_root_is_torn…`, `however_a_save_is_torn…`, `what_is_recovered_after_a_kill…`, the power cuts of `joining` and `notes` | `a_kill_or_a_power_cut_at_any_step_loses_nothing_acknowledged` |
| `failed_syncs`, `failures_from_any_step…` | `failures_from_any_step…`, on a disk that now also drops the names of a failed sync (bug 330), and `random_faults_of_every_kind…` |
| `a_store_opens_whichever_page_is_unreadable…`, the single faults of `damage` and `failed_reads` | `one_bad_sector_anywhere…`, `a_bad_sector_in_the_last_commit…`, `the_scrub_restores_a_copy_before_the_other_fails` |
| the prunes of `witnesses` (bugs 187, 301, 313, 318, 322) | `a_damaged_fork_is_pruned_at_once_and_keeps_every_witness_although_the_drive_reads_nothing` |
| the full disks of `witnesses` (86) | `a_full_disk_keeps_each_witness_that_it_has_confirmed_and_refuses_the_others` |
| the syncs of `witnesses` (258), `the_end_of_a_long_block…_one_sync` | `a_batch_costs_one_sync_whatever_it_has_and_makes_no_file` |
| `lost_states`, and the lost states of `joining` and `freeing` (246, 262, 266, 275) | `the_segments_alone_give_back_everything_but_the_floor`, and `archive/` |
| `an_upgrade_leaves_the_last_room…` (302), `reserve` | `full_disk` |
| `the_scrub_removes_a_pruned_rival…` (282) | `a_pruned_rival_that_a_live_copy_brings_back_leaves_the_disk_again`. It first bounded the folder's size, which allocating ahead broke. It now demands the exact bytes freed. |
| `opening_reads_only_the_latest_part…`, `opening_measuring_and_moving…` | `small_blocks_take_under_a_kilobyte_and_a_start_reads_no_more…`, without witnesses. It took 1,105 bytes with segments of 150 kB, and was given 1 MiB. |
| `a_copy_of_a_running_store_opens_and_can_catch_up` | `…opens_or_can_be_recovered_and_can_catch_up` |
| `a_folder_whose_maker_was_killed…` | `formatting_that_fails_or_is_cut_short_at_any_step_can_be_repeated` |
| node: `a_replay_waits_for_the_blocks_that_a_backup…` | `a_replay_has_the_blocks_that_a_backup…`, through a recovery |
| node: four tests of damaged proofs; command: `it_fails_a_folder_with_any_page_damaged…`, `an_epoch_with_a_last_slot…` | the same names, damaging the index or a segment |
| node: `a_folder_whose_epochs_ran_on…` | the same name, from the epochs that a migration leaves |
| explorer: two of `an_old_epoch_may_go_unchecked…`, `a_subscription_may_end_only…` | `neither_damage_nor_an_archive_that_is_down_excuses…` |

These went, because their fault can no longer be made: `double_faults`, `torn_copies`, and the rest of `failed_reads`, `mishaps`, `notes`, `witnesses` and `gaps`, which damage or mix manifests, state files, pages of `chain`, spare
pages and buckets; the renumbering of formats 4 and 5, which is now a migration; and the node's `a_deleted_epoch_is_noticed_at_start_and_taken_again`, since an epoch has no file.

The explorer now recovers a folder only if a file has been ruined, and fails a run in which any other folder asks for that. It no longer puts a second bad sector outside the blocks into one file while the node runs.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

A quiet node commits at once, and so does a cluster in one city. A node with a long [beat](../docs/architecture.md#threads) commits its blocks and roots once in two beats.
A leader's record of a slot never waits for that, and goes ahead in a commit of its own.

While commits are small, the store allocates up to 1 MiB ahead and writes zeros there, so that a sync need not save the file's metadata too. That doubles the bytes written, for commits of up to 170 kB.

When a segment is full, it is *sealed*. Another thread then adds a file to the index, and replaces the checkpoint. A checkpoint of over 1 MiB puts the next one off, by 50 ms for each further MB.
That thread also updates `head`, after each commit or else five times a second, and makes holes where pruned forks and forgotten epochs were.

The start then writes the tail over itself and syncs it, since a cache may show what a failed sync has lost. If that fails three times, the node does not start.
On a read-only mount, a sync is enough if the file system supports direct I/O.

`cargo run --release -p kestrel-store --example limits -- FOLDER 0 10000000` measures a store that is given blocks as fast as it takes them. These are the
ranges of three runs on a virtual machine with 32 EPYC cores and ext4. A `10` in place of the `0` adds 10 ms to every sync.

| | this disk | with syncs of 10 ms |
| --- | --- | --- |
| rooted blocks of 250 kB a second | see [the benchmarks](../docs/benchmarks.md#the-store) | 1,990 to 2,120 |
| as a share of a bare log | | 68 to 71% |
| rooted blocks of 100 bytes a second | 53,000 to 70,000 | 5,500 to 5,600 |

One start on ten million small blocks took 0.2 s and 28 MB.
