# Bug 3665: an upgrade that was rolled back and tried again stopped all signing

- **Found by** an independent test of the keepers' recovery, on real processes.
- **Seen:** Every keeper was in doubt, so none could tell another.
- **Cause:** Release 0.3.0 rewrites the file without its heading and leaves the head, which looked like a restored backup.
- **Fix:** Each version ends with a mark that 0.3.0 keeps, a bar for a key that is nobody's. The head has the latest mark and heading, and a file with that mark inherits the heading. A backup has an older mark.
- **Cost:** What happens to a file while 0.3.0 runs cannot be noticed, as before.
- **Tests:** `a_file_keeps_its_heading_through_release_0_3_0_but_a_backup_from_that_time_is_in_doubt`, and `just bugs -k 3665`.
