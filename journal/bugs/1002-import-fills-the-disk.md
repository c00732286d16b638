# Bug 1002: an import filled the disk, and the next recovery shut the node out

- **Found by:** a tester of the store, in the fix of bug 952.
- **How it showed:** With a limit above the disk's free space, `recover` failed. After a second run the folder neither started nor recovered.
- **Cause:** The import gave up at a full disk before the archiver could free it. A recovery also marked the head without asking for room.
- **Fix:** The import moves segments and goes on from the refused block. A recovery with an archive changes nothing if it has no room and the folder opens.
- **Test:** `an_import_moves_segments_sooner_if_the_disk_is_smaller_than_the_limit`, `a_recovery_without_room_does_not_shut_out_the_node_that_could_make_some` and `tools/import_fills_the_disk.py`.
- **Cost:** Such a recovery asks for three times the checkpoint and the index, and 256 to 512 KiB, even where less would have done.
