# Bug 803: large segments never reached S3

- **Found by:** an independent test of the operator's tools.
- **How it showed:** A node that got its archive later moved nothing over 24 Mbit/s, and took 564 MB.
- **Cause:** Four segments of 64 MiB went at once, each from memory, and each had 60 s.
- **Fix:** At most 40 MiB or one segment go at once, and only one after a failure. A call has 60 s for each 10 MiB. A step records its moves after 10 s, and no longer after 48 segments. An upload in parts was rejected: a kill leaves its parts in the bucket, and removing them needs another permission.
- **Test:** `large_segments_from_before_the_limit_move_one_at_a_time_and_free_the_disk_as_they_go`, and `tools/large_segments_never_reach_s3.py`.
- **Cost:** Such a segment still takes 64 MiB of memory, and old history moves at a quarter of the pace if each connection is the limit. A link needs 1.4 Mbit/s.
