# Bug 1286: catching up left live blocks too little room

- **Found by:** the audit, whose `test_a_node_catches_up_on_a_disk_smaller_than_the_chain[clock]` failed now and then.
- **How it showed:** With its archive away, a wiped node had 160.4 MB within half a second, at a limit of 160.
- **Cause:** Read from the log and the code. Bulk writes left 8 MB for live writes, which the limit never refuses. Two live blocks of 8 MB were being fetched too, and raced with the bulk.
- **Fix:** While the archive fails, bulk writes leave room for four of the largest blocks, up to a quarter of the limit.
  A first form left the whole headroom. With a large limit that held up catching up for nothing, as a test of wrong roots showed.
- **Test:** `bulk_writes_leave_room_for_a_few_live_blocks_while_the_archive_fails`, which failed without the fix.
- **Cost:** During an outage of the archive, catching up begins its wait of 30 s up to three blocks sooner.
