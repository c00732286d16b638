# Bug 3483: a keeper whose volume was unmounted booked under the mount point

- **Found by** an independent test of damaged data, on real processes.
- **Seen:** The keeper made `terms_dir` anew, and went on. The next mount hid that file, and a slot was signed twice.
- **Cause:** The directory was made again whenever its lock file was absent.
- **Fix:** The keeper holds its directory open, and fails every write while the path leads elsewhere. It makes one again only if the old one has no links left.
  A node that starts before the mount finds no file, and [recovers](../keepers-that-forget.md) into a new one. Its peers then know a later file than the one on the volume, and say so at its next start.
  The keeper waits for that word since bug 3662.
- **Tests:** `nothing_is_written_while_the_path_leads_to_another_directory`, `a_file_that_comes_back_after_another_has_taken_its_place_is_in_doubt`, and `just bugs -k 3483`.
