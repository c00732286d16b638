# Bug 1860: fetches of archived blocks hold up that of a local one

- **Found by** an independent test of the fix of bugs 1780 and 1781, on real processes. `7af1a356` does not have it.
- **Seen:** One client kept 40 calls of `FetchBlock` open for archived blocks of 8 MB. Another client's fetch of the root took 8.7 s while S3 answered after 50 ms, and had no answer in 10 s once S3 hung.
  It took under 0.1 s if the first client used `GetBlock`.
- **Cause:** In `Readings::parts`, all of a listener's connections share the 64 MiB for whole blocks and the eight turns for reading headers. A call holds its share while it waits for the archive.
- **Fix:** Local and archived blocks take their turns for headers apart. A first try went by whether the block's manifest could be read without the archive, and failed: a moved block's often can.
- **Test:** `clients/archived_fetches_hold_up_a_local_one.py`, with and without `--slow`. The root's fetch takes under 0.1 s again.
- **Cost:** Up to eight more calls read ahead, with 2 MiB each.
