# Bug 1500: `recover` misses an earlier copy in the folder itself

- **Found by:** an independent test of the fix of bug 1137.
- **How it showed:** A node without an archive had stored a final block twice. Once the later copy was damaged, or its segment was lost, the block gave `DATA_LOSS` after `kestrel recover`, although the earlier copy was sound.
  A recovery without the checkpoint found that copy.
- **Cause:** `Stock::skipped_by` counts no segment as skipped unless one is in the archive. So neither a damaged later copy nor a lost segment starts the second pass.
- **Fix:** The later copies are checked whenever the whole log is within reach: with an archive, or if nothing has moved.
- **Cost:** A recovery without an archive reads the blocks of the segments that have later copies. If one is damaged, it reads the whole log.
- **Test:** `tools/recover_misses_a_local_earlier_copy.py`, and `a_recovery_takes_an_earlier_copy_from_the_folder_itself`, which is seed 2192 of the search through backups.
- **A first try** was the same fix, and was given up because seeds 106 and 702 then lacked a file of their index. The search seeds two generators alike, so two of its disks can draw the same numbers,
  and a new file of the index replaced one that was in use. A real disk all but never does that. A new file now avoids those names, and the search is unchanged (`a_new_file_of_the_index_replaces_none_that_is_in_use`).
