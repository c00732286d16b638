# Bug 1070: a recovery without room for a segment shut the node out

- **Found by:** a tester of the operator's tools, in the fix of bug 1002.
- **How it showed:** With 2 MB free, `recover` of a restored backup failed, and the folder then neither started nor recovered.
- **Cause:** The room that a recovery asks for left out the files that it completes from their objects.
- **Fix:** It counts them. It cannot know how much the archive's later blocks add to the index, so a disk can still fill later on. The run then goes on once the operator has freed some space.
- **Test:** `a_backup_still_opens_if_its_disk_has_no_room_for_the_rest_of_its_last_segment`, which failed without the fix, and `tools/recover_without_room_for_a_segment.py`.
- **Cost:** Such a recovery asks for room for one segment, even if no file turns out to differ from its object.
