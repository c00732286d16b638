# Bug 955: `archive adopt` failed without a `segments` directory

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `recover` demanded `adopt`, which failed with "segments/new: No such file".
- **Cause:** The trial for room made its file in that directory.
- **Fix:** It makes it in the folder itself.
- **Test:** `a_folder_without_its_directories_has_room_for_a_recovery`
- **Cost:** None known.
