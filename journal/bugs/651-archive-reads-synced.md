# Bug 651: reads from a folder archive failed whenever syncs did

- **Found by:** a trial with slow syncs.
- **How it showed:** An archived block could not be read while syncs failed, and small blocks came at 30 a second.
- **Cause:** Every read synced the object and its directories.
- **Fix:** Only the reading back of a whole object syncs, since only that comes before a segment is removed. It syncs the identity too. The test of durability now makes that call.
- **Test:** `a_folder_is_read_although_its_syncs_fail`
- **Cost:** None known.
