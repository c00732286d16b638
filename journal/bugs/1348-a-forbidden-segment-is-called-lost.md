# Bug 1348: a segment that may not be opened was called damaged

- **Found by:** an independent test of the tools for operators.
- **How it showed:** With an old segment that only root could read, its final blocks gave `DATA_LOSS`.
- **Cause:** Every failed read counted as damage while the drive answered, whatever the error.
- **Fix:** A want of rights, memory or descriptors is no damage. The call fails with `INTERNAL`, and names the file and the cause.
- **Test:** `a_segment_that_may_not_be_opened_is_not_taken_for_damaged`, and `tools/forbidden_segment_is_called_lost.py`.
- **Cost:** Such blocks are no longer fetched from peers, so they cannot be read until the file's rights are mended. `kestrel doctor` does not open old segments.
