# The archive takes whole segments

## The problem

[The first archive](archive.md) had an object for each block, and moved four at a time: at most 13 blocks a second to an S3 that takes 100 ms a call. The log has no file for a block, so that design had to go anyway.
Bugs 246, 262, 266 and 275 all came from a running node trying to make up for lost metadata without looking in the archive.

## How objects are named

Only the last was built. The others were rejected on paper.

| name | why not |
| --- | --- |
| folder and number | A restored backup, or a node seeded from a copy, gives the same numbers to other bytes, and would overwrite them. |
| the same, written only if absent | It needs a conditional write from every `Archive`, and the loser still needs another name. |
| a random series for each process | The list of series grows with every restart, in a record that must fit a full disk's reserve. |
| **folder, number and digest** | It costs an entry in the index for each segment, and `Archive::list` for a recovery. |

**What it costs.** Nodes used to share their objects. Now each folder has its own, so n nodes take n times the space and the uploads, and a wiped node uploads its history again beside the old copy.
An object also has the segment's record pages and its holes. For blocks of 50 kB with a commit each, a segment had 78 kB for each. Copies of one folder do share their past.

## Bug 314

An old copy and the right archive that has lost its last objects looked the same. A one-line receipt after each move tells them apart, unless both are lost. A copy that has the receipt and not its segment passes, and its blocks then count as damaged.

## The rate

A move makes five calls to check the archive, and three for each segment. Eight segments of 16 MiB at once would have held over 200 MB, beyond the history test's bound of 160 for a whole node. So six threads take up to 48 segments of 8 MiB,
which by the calls alone gives 139 MB/s. The test moves 350 MB in blocks of 250 kB to an archive in memory that sleeps for 100 ms in each call. Every run was on 32 cores with a load average of 90 to 190, in the dev build. None used a real S3.

| | MB/s |
| --- | --- |
| first version, on a shared disk | 39, 23, 39 |
| the next segment's frames read 2 MiB at a time, and not page by page; on that disk | 29, 37, 36, so no gain could be seen |
| the same, on tmpfs | 117, 114, 58 |

## Many peers through one node (bug 225)

Four empty nodes catch up on blocks of 4 MB from one peer, at 200 ms a call, in virtual time. The figure is the slowest one's speed against the chain's. Other work on repair's pace was merged between the second row and the third, so that step is not one change alone.

| change | four nodes | longest standstill of eight |
| --- | --- | --- |
| requests wait for their chunk, and an asker's window is 24 MB | 0.52 | |
| a chunk counts as used up at 3/4 and not 15/16 | over 1 | 48 s |
| an equal share of the places for each peer | 0.01 | 46 s |
| the answering thread begins no download, and holds no repeated request | 0.10 | |
| the block that the root waits for never reaches the long backoff, and held blocks count in the window | over 1 | under 15 s |

I guessed twice that the server was unfair. A trace showed that the server was idle, while one set of each asker's oldest block was asked for once in two seconds, and later blocks had slid past it.

Those runs kept 64 MiB of downloads. On real processes with blocks of 8 MB, two serving nodes then took 171 and 172 MB, where the audit allows 160. With 44 MiB the audit passed, but the four nodes fell to 0.78.
With 48 MiB, and a used-up chunk that gives way after 0.2 s and not 0.6, both passed, once each.

## What failed

A segment with a bad page stays until its block is mended. But that block's manifest could be in the next segment, which had moved meanwhile. After a restart the first then passed for sound, and was removed.
The index's entry now lists such blocks. `a_block_that_is_damaged_locally_is_reported_until_it_is_mended_and_holds_up_no_other` found it.

A recovery needs the folder's `identity`, which has the key of its pages. A copy of that in the archive would give the key of future segments to whoever reads there, so there is none.

## Tests

The old store's `archive.rs`, `archive_identity.rs`, `freeing.rs` and `lost_states.rs` became `crates/store/tests/store/archive/`. They were written anew, with other sizes.

| was | is |
| --- | --- |
| `the_root_and_the_forks_stay_local_whatever_the_limit` | `the_root_and_a_few_forks_stay_local_whatever_the_limit` |
| `nodes_that_share_an_archive_upload_each_block_once` | `copies_of_a_folder_share_their_past_objects_and_overwrite_none_of_each_others`; the old promise went |
| `a_disk_that_filled_during_an_outage_can_still_be_emptied` | `a_disk_that_fills_long_before_its_limit_or_during_an_outage_can_still_be_emptied` |
| `a_damaged_or_forged_object_...`, `an_object_with_a_bad_sector_...` | `a_damaged_or_forged_object_is_never_returned_and_its_block_is_mended_alone` |
| `no_block_moves_to_an_archive_that_has_none_...`, `an_old_copy_that_lacks_only_...`, `blocks_that_move_again_...` | `another_archive_an_emptied_one_and_a_copy_from_before_the_last_move_are_refused` |
| `the_loss_of_the_two_blocks_...`, `the_loss_of_the_one_object_...` | `the_loss_of_the_objects_that_moved_last_is_damage_and_needs_no_operator` |
| those of `lost_states.rs`, and the joiners that lose their states | `archive/recovery.rs`, which loses every file but the identity and the segments |
| those of blocks that move ahead, are owed, or are stray files, and of `archive/before`, `chain-ends` and `chain` | gone with those files |
| node: `a_read_that_needs_a_lost_index_and_a_hung_archive_...` | `a_hung_archive_holds_up_neither_a_start_nor_other_reads_nor_a_stop`; a start now refuses a lost index |
| `slow_archive.rs` | the same limits; its chain is archived in segments of the usual size, where a limit of 0 would make one for each set |

`an_archive_that_is_first_given_to_a_full_disk_frees_it_...` has no successor yet.

## Four threads, and not six

The rates above are with six threads. Starved nodes with an archive then reached 161 to 172 MB, against a bound of 160 (bug 349), also while no peer was catching up.
That was not traced, but each thread holds 8 MiB. The bound is a promise and the rate only an aim, so there are now four. By proportion that is about 77 MB/s at 100 ms a call, which has not been measured.

## Streaming (bug 349)

A move now reads a segment twice, 256 KiB at a time: once for its name and its damage, and once for the upload. It reads the object back in parts too. A prune can change the file between the two reads,
so the upload withholds its end unless the hash fits. A folder archive never has a whole segment in memory. A write to S3 still has, since S3's smallest part is 5 MiB of a segment's 8.

The audit's `smaller_than_the_chain[clock]` ran on both versions in turn, in the dev build, while other work took the load from about 40 to over 90 on 32 cores.

| most resident memory | before | after |
| --- | --- | --- |
| first pair | 128 MB | 117 MB |
| second pair | 152 MB | failed: the node did not catch up in 60 s |
| third pair | failed: the chain did not grow in 60 s | failed: the machine's disk was full |

In all three failures, leaders refused blocks as over capacity. So one pair shows the gain, and the rest is arithmetic: the four threads held at least 32 MiB, and now hold about 1 MiB beside their read buffers.
The rate of moves was not measured again.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

With a limit, a segment is a sixteenth of the limit, but from 32 KiB to 8 MiB. Segments move once less than a *headroom* is free, which is four of the largest blocks or a sixteenth of the limit, whichever is more.
Any segment that a checkpoint covers can move, whether or not its blocks are rooted. The node takes these steps:

1. It checks that the archive is its own, and checks every held block in the segment.
2. It writes the object, reads it back, and compares the digest.
3. It checks the archive again, and writes a receipt.
4. It commits the record of the move, and only then removes the file.

Up to four segments move at once, and only one after a failure or if they are large. A call to S3 has 60 s for each 10 MiB that it sends, so its link needs 1.4 Mbit/s.

If a block in the segment is damaged, the file stays until the block has been fetched again, and later segments move on. At most four files stay for wrong bytes, and any number for pages that cannot be read.

A set from the archive is returned only if it has a good signature and codes to the signed Merkle root. If the node's own archive answers without a sound copy, the block is
damaged, and is fetched from peers. It is also read again from time to time, in case its object is put back. Any other error means that the archive is down. Reads for peers are made in chunks of 1 MiB, with some read ahead.

Blocks of 250 kB moved to an archive whose calls take 100 ms at 58 to 117 MB/s from tmpfs, and at about 35 MB/s from a busy disk.
`cargo test -p kestrel-store -- --ignored --nocapture blocks_move_at` measures that.
