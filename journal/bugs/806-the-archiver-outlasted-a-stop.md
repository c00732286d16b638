# Bug 806: the archiver outlasted a stop

- **Found by:** an independent test of the library.
- **How it showed:** 11 of 880 starts after `shutdown` found the folder locked.
- **Cause:** Nothing waited for the archiver while it removed files or wrote a checkpoint.
- **Fix:** It borrows the writer under a lock, which closing the store takes for good. A stop still waits for no call to the archive.
- **Test:** `the_archiver_changes_nothing_once_the_store_has_been_closed`, and `library/shutdown_leaves_the_folder_locked.py`.
- **Cost:** None.
