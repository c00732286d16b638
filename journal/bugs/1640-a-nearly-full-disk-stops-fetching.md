# Bug 1640: on a nearly full disk, fetching waits for another write

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** A node had a working archive and a nearly full disk, and the chain paused. Blocks whose objects were lost gave `DATA_LOSS` for the whole wait of 40 to 60 s,
  although a peer had them. They were fetched as soon as a root was named. It first showed on XFS after `kestrel archive adopt`.
- **Cause:** On such a disk, `Limit::admits` gives a bulk write room only while the folder is within one segment's size, or after a move. It counts the two pages of the next frame.
  So if a commit ends under two pages short of that size, the write is put off, and nothing seals the segment so that it could move.
  The fix of bug 1362 leaves out a nearly full disk. Catching up and filling in take the same path, but catching up was not seen to stall, and filling in was not tried.
- **Fix:** While a bulk write waits on a nearly full disk, and no other segment can move, the archiver seals the last one if it is over half full.
- **Test:** `a_nearly_full_disk_seals_the_last_segment_if_a_bulk_write_waits_for_it`, and `just bugs -k 1640`, which fails without the fix.
- **Cost:** Such a disk may move a smaller object.
