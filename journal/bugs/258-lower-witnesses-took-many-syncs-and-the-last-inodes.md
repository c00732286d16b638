# 258. Lower witnesses took many syncs, and the last inodes

## How it showed

A node whose syncs took 50 ms pruned 200 forks of 300 kB, and got nearly half of the new blocks late. With syncs of 20 ms, a listed leader that sent two sets in each skipped slot made them up to 8.6 s late.

On a disk with 150 inodes and no archive, 119 forks lost. The prune freed no inode, and the node stayed behind for good, with 196 MB free.

Found by an independent tester, on real processes at `80af9fd9`. No data was lost, and no answer was wrong.

## Cause

The fix of [bug 187](187-versions-whose-witnesses-were-far-apart-never-met.md) gives a lost slot a file in `older-witnesses` at once. Before, that began only after 1,024 witnesses.
Each write to such a file synced every bucket up to the top, on the one write thread, in case an earlier process had left one unsynced. And each file took the inode that its fork had freed.

## Fix

A process syncs the way to a bucket once, and remembers that for 64 buckets. It forgets them when a write fails. Witnesses that wait together share the syncs of their directories, and count as written only after those.

Lower witnesses wait in memory while fewer than 4,096 inodes are free, or than half of all if that is less (`Disk::inodes`). Highest witnesses do not wait for that. No format changes.

On real processes, one run of each. The figures are the slow node's late blocks:

| case | before the fix of 187 | at `80af9fd9` | now |
| --- | --- | --- | --- |
| 200 forks pruned, syncs of 50 ms | 0 of 138 over 1 s; pruned in 52 s | 116 of 251; 98 s | 2 of 162, at most 1.06 s; 62 s |
| the same, with over 1,024 witnesses | 114 of 250 over 1 s, 1 over 3 s | 300 of 381, 114 over 3 s | 73 of 224, none over 3 s |
| unfinished versions in ten skipped slots a second, 20 ms, for 32 s | 0 of 80 over 1 s | 37 of 80 over 3 s | 0 of 80 over 1 s |
| the same with whole blocks | 0 of 80 | 11 of 80 over 1 s | 0 of 80 |
| unfinished, 10 ms, for 160 s | 0 of 400 | 106 of 400 over 1 s | 0 of 400 |
| unfinished, 20 ms, for 160 s | 100 of 400 over 3 s | not run | 0 of 400 over 1 s |
| 150 inodes | caught up | stayed behind | caught up at once, with 60 free |

## What is left

A slot's file still costs a sync, and often one of its bucket. A node with over 1,024 witnesses pays that twice for a lost slot. So a long prune on a slow disk still makes blocks late, as the first two rows show.
`the_lower_witnesses_of_one_prune_share_their_syncs` is expected to fail. Mending that takes one file for many slots, which is a new disk format. It was not tried.

## Tests

In the store's `witnesses.rs`, `a_lost_slot_costs_a_sync_of_its_file_and_shares_one_of_its_bucket` (201 syncs for 40 slots before, at most 85 now) and `a_prune_frees_inodes_for_blocks_and_its_lower_witnesses_wait_for_more` fail without the fix.
`a_confirmed_witness_survives_a_power_cut_wherever_an_earlier_write_to_its_bucket_was_killed` guards what the dropped syncs were for.

## Cost

A disk with few inodes is a full one to lower witnesses. At most 1,024 wait, and a kill loses them ([bug 86](86-a-witness-gives-way-to-later-ones.md)), also that of an idle version.
That can last on a disk of under about 20,000 inodes whose archive keeps only a fifth free.

## Failed tries

None was built. Sharing syncs within one call alone would not help writes that come one slot at a time. Leaving only a tenth of the inodes, as catching up does, would have left 15 of the 150, too few for the 38 new blocks.

## Review

An independent tester attacked the fixes of bugs 255 to 259 on real processes at `2a76513`, and found the changed tests as strict as before. It found bugs 268 and 269.
