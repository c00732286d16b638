# Bug 3661: a keeper's backup from before the upgrade passed for sound

- **Found by** an independent test of the keepers' recovery, on real processes.
- **Seen:** After the restore, a slot was signed twice.
- **Cause:** A file of release 0.3.0 got a new id above all known ones, and nobody was asked about earlier ones.
- **Fix:** Such a file keeps its lines, but is treated like none until the peers have said that they know no other.
- **Cost:** An upgraded keeper waits for the roll call, as a new one does.
- **Tests:** `a_file_of_release_0_3_0_opens_whole_unless_a_line_before_its_end_makes_no_sense`, and `just bugs -k 3661`.
