# Bug 722: a full disk had no room for its checkpoint

- **Found by:** a review of the known issues, and then an independent test of whole clusters.
- **How it showed:** A minute without the archive left disks of 5 and 10 MB stuck, even after a restart.
- **Cause:** Witnesses made the checkpoint larger than the reserve, and nothing moves without one.
- **Fix:** The reserve grows with the checkpoint, and witnesses get only a share of a disk that has been full. See [the way out](../the-way-out-of-a-full-disk.md).
- **Test:** `final_blocks_are_taken_again_whatever_has_filled_the_disk_and_goes_on_asking_for_room`, `witnesses_leave_most_of_a_disk_that_has_been_full_to_the_blocks`, and `record/known_722_archive_outage_leaves_the_disk_full.py`.
- **Cost:** The reserve holds one and a half checkpoints. A small disk that has been full may report `evidence_unsaved` while it catches up.

## The second cause

- **How it showed:** On a busy machine the script still failed for its disk of 5 MB. It did so at the first try once the chain went on for 25 s after the outage, and not for 10.
- **Cause:** The reserve had 8 KiB for each held block, so that each could be rooted alone. The live blocks that pile up while a node is behind thus took the disk, although their bytes
  had moved: 366 of them held 3 MB of 5. The node then caught up only through the reserve, at about 12 blocks a second.
- **Fix:** With an archive, that part of the reserve is at most a sixteenth of the disk.
- **Test:** `blocks_that_cannot_be_rooted_yet_leave_a_small_disk_the_space_to_catch_up`. The script now goes on for 25 s.
- **Cost:** During an outage, a full disk of under 134 MB can root fewer of its forks one by one.
