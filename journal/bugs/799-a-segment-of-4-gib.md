# Bug 799: a segment of 4 GiB was never sealed

- **Found by:** an independent test of the store.
- **How it showed:** A disk that had had no inodes for 4 GiB of blocks stayed faulty once it had some.
- **Cause:** Only a commit sealed a segment, and no write got as far as a commit.
- **Fix:** A batch in which the disk refuses a write seals a segment that is full.
- **Test:** `a_segment_that_can_grow_no_more_is_sealed_once_there_are_inodes_again`, and `store/no_inodes_then_stuck.py`.
- **Cost:** None.
