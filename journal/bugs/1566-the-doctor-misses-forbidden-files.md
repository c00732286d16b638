# Bug 1566: the doctor misses forbidden files

- **Found by** a review of bugs [1348](1348-a-forbidden-segment-is-called-lost.md) and [1077](1077-the-doctor-approves-an-unwritable-archive.md), where it was admitted but had no line among the known issues. The review ran nothing.
- **How it shows:** `kestrel doctor` passes a folder with old segments that the node may not open, and an S3 archive whose policy forbids only some prefixes.
- **Cause:** It opens no old segment, and does not try those prefixes.
- **Fix:** The doctor opens every segment. In S3 it writes a small object under the folder's own prefix, and reads it.
- **Cost:** One call to open each segment. Each run leaves up to two objects of 15 bytes in the bucket, whose names end in `.write-test`.
- **Test:** `tools/doctor_passes_a_forbidden_segment.py`, and `a_bucket_is_asked_whether_it_allows_a_name`. No real bucket's policy was tried.
