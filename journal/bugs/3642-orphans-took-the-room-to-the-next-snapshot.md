# Bug 3642: orphans took the room that an engine needed to reach its next snapshot (reduced)

- **Found by** an independent test of the fix of [bug 3300](3300-a-disk-that-forgets-had-no-guards.md).
- **Seen:** An engine forgets every 100 blocks, on a disk that holds 140. After an outage its node stayed behind for good.
- **Cause:** Blocks that do not connect could take half of the disk. With that mended, the test still failed: the fetcher's window was larger than the disk, and the latest blocks came first.
- **Fix:** On a disk that forgets, such blocks get a sixteenth of the room, and the blocks that are fetched at once on the way to a root get another.
- **Tried in vain:** Keeping out the blocks of which only the headers were wanted changed nothing.
- **Tests:** `blocks_that_do_not_connect_leave_the_room_that_an_engine_needs_to_reach_its_next_snapshot`, and the script.
- **Cost:** A node that forgets, and has less room than sixteen of the fetcher's windows, catches up with fewer blocks at once.
- **Left:** Those shares and the witnesses of the newer slots can still take about a quarter of the room, and neither a completed block nor evidence may be dropped. So an engine that needs more than the rest can stay behind
  until it forgets sooner or gets room. `an_engine_whose_snapshots_need_nine_tenths_of_the_disk_catches_up_too` is expected to fail.
