# Bug 867: a removed next segment stopped all seals

- **Found by:** an independent test of the core.
- **How it showed:** Once the empty next segment was removed under a running node, the last one grew without end.
- **Cause:** The keeper remembered that it had made the file.
- **Fix:** Before a seal the writer reads the next segment's label, and has the file made again if that is gone.
- **Test:** `the_next_segment_is_made_again_if_it_is_removed_or_emptied_before_its_turn`
- **Cost:** One read for each seal.
