# Bug 1641: `archived_before` passes blocks that have not moved (open)

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** One of two lanes lagged, and then rooted a block in slot 3. The status gave `archived_before` as 50, and no object had that block.
  The proto says that every rooted block before that slot has moved. It first showed when a recovery from `identity` alone lacked such blocks.
- **Cause:** `Archiver::first_local_slot` goes by the blocks that are rooted at the time, in any lane, and never falls.
  By the code, blocks that are filled in or mended later are passed too, which only the store's own documentation admits.
- **Fix:** None yet.
- **Test:** `just bugs -k 1641` is expected to fail.
