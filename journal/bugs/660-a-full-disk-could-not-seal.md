# Bug 660: a full disk could not seal its last segment (partly open)

- **Found by:** the explorer, and then an independent test of whole clusters.
- **How it showed:** A node whose disk had filled stayed behind, although its archive worked.
- **Cause:** A seal needed fresh space, and writes put all that the moves freed into the open segment.
- **Fix:** The archiver seals it from the reserve. See [the way out](../the-way-out-of-a-full-disk.md).
- **Test:** `final_blocks_are_taken_again_whatever_has_filled_the_disk_and_goes_on_asking_for_room`, and `record/outage_fills_ext4_and_xfs.py`.
- **Left:** `record/known_660_full_disk_with_lanes.py` still fails at times, on its disk of 300 kB alone. That node stopped a few slots short in one run of two. So did two of six in a shorter trial, with every segment moved and an index of 136 kB. The reserve counts some 24 kB more than that node needs, which would only put the end off, since the index never moves.
- **Cost:** The reserve is 32 KiB larger, and with an archive up to 4 MiB more.

## Why the rest stays open

The index takes about 280 bytes for each rooted block, and never moves. So any disk fills in the end, and no change to the reserve can do more than put that off.
`a_disk_that_is_smaller_than_the_index_of_its_chain_goes_on_rooting` shows that, and is expected to fail. The script passed four runs of four, with up to 120 kB of index on its smallest disk.

A fix would move old runs of the index to the archive. That needs a new disk format, and the checks of old roots, epochs and evidence would then wait for the archive. It was not built.
