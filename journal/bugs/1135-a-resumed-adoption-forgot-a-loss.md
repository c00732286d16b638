# Bug 1135: a resumed recovery forgot that a segment was incomplete

- **Found by:** the search through restored backups, at seed 619.
- **How it showed:** After an interrupted adoption only the index knew three rooted blocks, so a later recovery without it lost the chain.
- **Cause:** The first run had sealed a segment that was cut short. The second took the seal to mean that it was whole.
- **Fix:** A segment that a recovery has sealed is read, for the mark of a loss.
- **Test:** `a_resumed_recovery_knows_that_a_segment_which_it_has_sealed_is_incomplete`. Its seed failed without the fix.
- **Cost:** Each recovery reads those segments, while they are in the folder.
