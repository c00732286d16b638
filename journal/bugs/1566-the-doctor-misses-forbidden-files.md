# Bug 1566: the doctor misses forbidden files (open)

- **Found by** a review of bugs [1348](1348-a-forbidden-segment-is-called-lost.md) and [1077](1077-the-doctor-approves-an-unwritable-archive.md), where it was admitted but had no line among the known issues. The review ran nothing.
- **How it shows:** `kestrel doctor` passes a folder with old segments that the node may not open, and an S3 archive whose policy forbids only some prefixes.
- **Cause:** It opens no old segment, and does not try those prefixes.
- **Fix:** None was tried.
- **Test:** `tools/doctor_passes_a_forbidden_segment.py`, which is expected to fail. No test covers the S3 policy.
