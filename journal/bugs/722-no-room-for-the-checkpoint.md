# Bug 722: a full disk had no room for its checkpoint

- **Found by:** a review of the known issues, and then an independent test of whole clusters.
- **How it showed:** A minute without the archive left disks of 5 and 10 MB stuck, even after a restart.
- **Cause:** Witnesses made the checkpoint larger than the reserve, and nothing moves without one.
- **Fix:** The reserve grows with the checkpoint, and witnesses get only a share of a disk that has been full. See [the way out](../the-way-out-of-a-full-disk.md).
- **Test:** `final_blocks_are_taken_again_whatever_has_filled_the_disk_and_goes_on_asking_for_room`, `witnesses_leave_most_of_a_disk_that_has_been_full_to_the_blocks`, and `record/known_722_archive_outage_leaves_the_disk_full.py`.
- **Cost:** The reserve holds one and a half checkpoints. A small disk that has been full may report `evidence_unsaved` while it catches up.

**Open again.** On a busy machine the script often fails for its disk of 5 MB, at `a87b96fb` too. The cause has not been traced.
