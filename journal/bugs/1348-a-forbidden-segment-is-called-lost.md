# Bug 1348: a segment that may not be opened is called damaged (open)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** With an old segment that only root could read, the doctor passed and the node started. That segment's final blocks gave `DATA_LOSS`, and the log called them damaged. The same fault in an archive gives `UNAVAILABLE`.
- **Cause:** Every failed read counts as damage while the drive answers, whatever the error.
- **Fix:** None yet.
- **Test:** `tools/forbidden_segment_is_called_lost.py` is expected to fail.
