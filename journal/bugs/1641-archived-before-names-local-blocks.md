# Bug 1641: `archived_before` passes blocks that have not moved

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** One of two lanes lagged, and then rooted a block in slot 3. The status gave `archived_before` as 50, and no object had that block.
  The proto says that every rooted block before that slot has moved. It first showed when a recovery from `identity` alone lacked such blocks.
- **Cause:** `Archiver::first_local_slot` goes by the blocks that are rooted at the time, in any lane, and never falls.
  By the code, blocks that are filled in or mended later are passed too, which only the store's own documentation admits.
- **Fix:** `State::link`, through which every rooted, filled and mended block passes, lowers the slot to that of a block whose segment has not moved. It is part of a record's meaning, so a restart gives the same figure.
  A move computes its slot without the writer's lock, since that may walk a long chain. So the state also keeps the earliest block that was linked since the walk began, and the move's record goes no further.
- **Cost:** The figure can fall, and stays low while history is filled in. The move after an old block was mended walks the index from that block on. A figure that an earlier release has stored stays too high until those blocks have moved.
- **Test:** The two tests in `store/tests/store/archive/moving.rs` that name this bug, one of which roots the block during a move, and `just bugs -k 1641`.
