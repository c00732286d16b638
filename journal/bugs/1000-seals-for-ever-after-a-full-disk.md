# Bug 1000: tiny segments were sealed long after a full disk

- **Found by:** a tester of the store, in the fix of bug 660.
- **How it showed:** After a disk had been freed by hand, 100 blocks of 100 bytes took 44 segments.
- **Cause:** Only a move ended the need to seal early, and with ample space no move was due.
- **Fix:** Ample space ends it too.
- **Test:** `no_short_segment_is_sealed_once_the_disk_has_ample_space_again` and `store/seals_for_ever_after_a_full_disk.py`.
- **Cost:** None.
