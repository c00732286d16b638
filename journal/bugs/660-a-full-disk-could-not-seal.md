# Bug 660: a full disk could not seal its last segment

- **Found by:** the explorer, and then an independent test of whole clusters.
- **How it showed:** A node whose disk had filled stayed behind, although its archive worked.
- **Cause:** A seal needed fresh space, and writes put all that the moves freed into the open segment.
- **Fix:** The archiver seals it from the reserve. See [the way out](../the-way-out-of-a-full-disk.md).
- **Test:** `final_blocks_are_taken_again_whatever_has_filled_the_disk_and_goes_on_asking_for_room`, and `record/known_660_full_disk_with_lanes.py`.
- **Cost:** The reserve is 32 KiB larger, and with an archive up to 4 MiB more.
