# Bug 3484: a signer that had to write in place started on a restored backup

- **Found by** an independent test of damaged data, on real processes.
- **Seen:** On a full disk, or with its only record mounted as one file, a signer signed a slot again after `cp -a` had put a backup over the record.
- **Cause:** The fix of bug 948 fell back to writing in place, which keeps the stamp.
- **Fix:** A record that stands alone, or is shared, is always replaced. A file `*.reserve` keeps a block free for that. A signer that cannot replace its only record does not start.
- **Cost:** A container must mount the record's directory. If another program takes the freed block first, the signer refuses slots until there is room.
- **Tests:** `a_signers_only_record_is_never_written_in_place`, and `just bugs -k "3484 or 948"`. Only the scripts fill a disk.
  With `--one-file` the signer now refuses its first start, so the script passes on that refusal, and checks its words.
