# Bug 1646: a new archive does not free a full XFS

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** A node without an archive filled the last 6 MB of an XFS disk. It was given `[history]` and restarted, but nothing moved in 40 s, and its root stayed behind.
  It logged "cannot tidy the data folder" with "No space left on device". With the archive from the start, it kept up.
- **Cause:** XFS makes no file unless some hundred kilobytes are free, and a segment moves only after a seal and a checkpoint, which need new files.
  The reserve keeps a share of the disk for that, but it was told the disk's size only if there was an archive.
- **Tried:** Telling the reserve the disk's size at every start, with or without an archive. The script then passed three runs of three, which confirms the cause.
  But a disk that is full at the upgrade has only the old reserve, all of which then counts as upkeep. In one run of each build on such a disk, the node refused a signing floor and rooted nothing,
  where it had taken the floor and rooted two blocks. Every node would also take up to 4 MiB more, and a local cluster allows each 4 MB. So the change was dropped.
- **Fix:** A store without an archive measures its disk after each megabyte. Once under 1 GiB is free, it asks for that share, and holds it back only if the disk gives it.
  That does not help a disk that was full at the upgrade, or that another program has filled at a stroke.
- **Tests:** `just bugs -k 1646`, `a_store_without_an_archive_sets_aside_what_a_file_system_needs_only_if_its_disk_is_low` and `a_disk_that_is_too_full_to_give_that_still_roots_and_takes_a_floor`.
- **Left:** Segments now go by the store's [room](3643-the-guards-went-by-the-whole-file-system.md), so a folder on a disk that has filled slowly has sealed ones, which move without a new file. One that is all in a single segment needs room made by hand.
  `a_folder_of_one_segment_whose_disk_has_been_filled_at_a_stroke_is_freed_by_a_new_archive` is expected to fail.
