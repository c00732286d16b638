# Bugs 3300, 3301 and 3304: a disk that forgets had none of an archive's guards

- **Found by** an independent test of the operator's tools on small disks.
- **Seen:** A node stayed behind for good. After an outage, blocks that did not connect took all that forgetting freed (3300). After a long full disk, the witnesses that had waited did (3304).
  And a disk that had filled with small blocks had them all in one segment, which the root kept (3301).
- **Cause:** The guards belonged to the archive's limit, so a store without one had none. Its roots could even spend the part of the reserve that a seal and a checkpoint need.
- **Fix:** `write/fullness.rs` has the guards for both kinds of store: the witnesses' share, the seal of a starved segment, and a segment's share of the disk. A store without an archive asks its disk for its size.
  - Once the forks take as much as is free, or the witnesses have their share, a node that forgets stores only blocks that connect or that it has asked for. That is the archive's rule for a crowded disk.
    It also covers the blocks that a named root vouches for, which had filled the disk even when no new block came. The writer checks after each batch, since a timer would be too late for a fast fetch.
  - Every store keeps its segments within a sixteenth of its disk. Only disks under 1 GiB notice.
- **Tests:** `a_node_that_forgets_catches_up_after_an_outage_that_its_disk_could_not_hold`, `blocks_that_do_not_connect_leave_half_of_a_disk_that_forgets`,
  `witnesses_do_not_take_the_space_that_forgetting_frees`, `a_disk_that_has_filled_with_small_blocks_is_freed_by_the_first_call_to_forget`, and the explorer's seeds with bit 44.
- **Cost:** A node that forgets makes one `fstatvfs` after a batch that is not all sets, while it holds forks.
  Its reserve grows by a sixteenth of the disk, up to 16 MiB, since the records of new blocks come back only with their segment. Without that, 3 of the first 40 seeds stayed behind.
  Publishing, rooting and forgetting one block over gRPC took a median of 7.4 to 7.8 ms before and 7.4 to 8.7 ms after, in three alternating runs of 100. The folder was in memory, and the later build had debug assertions.
- **Not enough by itself:** A seal does not cure 3301, since the root's block keeps the sealed segment. Copying the kept blocks forward would, but needs their roots and drops repeated too, and was not built.
  So blocks under 4 kB still free nothing while a kept block shares their segment, which is at most 64 MiB.
  `forgotten_small_blocks_give_back_their_space_although_the_root_shares_their_segment` is expected to fail.

## The burst that spent the reserve

On the explorer's disks of 1 to 1.6 MB, 8 of the 400 seeds from 18691697677192 on still failed. Five stayed behind, and in three a disk fault stayed during a halt. There were two causes of the first.

- The larger reserve was taken only if a quarter of the free space paid for the *whole* reserve that was still lacking, and not just for what it added. So a new disk of a megabyte never got it.
- Final blocks that take the reserve come faster than the sweeper seals, and it seals nothing before the first call to forget. So they all shared the root's segment. The writer now seals a starved segment after a root, once it has a quarter of its size.

`a_burst_of_final_blocks_that_has_spent_the_reserve_comes_back_with_the_first_call_to_forget` fails without either fix. While the disk is full, each seal costs a file and a checkpoint.

A third cause showed on fresh seeds. When a full disk came out of its fault, one batch brought more orphans than their share. So a disk also counts as crowded while only an eighth of its room is free.
The test is `a_nearly_full_disk_that_forgets_is_crowded_even_before_it_has_a_fork`. A node that forgets now makes its `fstatvfs` even if it holds no fork.

**What is left.** Of those 400 seeds and 300 fresh ones, one stays behind, 18691697677439, which was not traced. In four a disk fault stays during a halt, such as 18691697677233 and 18691697677429.
Those two hold only their root and 4 or 21 forks, which keep their segments, while over half of the disk is reserve. A new root frees forks, and copying kept blocks forward would free the rest of their segments.
Any change of the store changes a seed's story, so these counts are rates, and say little of single seeds. `a_few_small_forks_that_share_the_segments_of_forgotten_blocks_leave_room_during_a_halt` is expected to fail.
