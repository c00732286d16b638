# Bug 1347: a spare that was restored from before the upgrade signed

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** A spare took over under `f09f8360`, was backed up, was upgraded and handed over. Restored from that backup, it started as the validator.
- **Cause:** Since the fix of bug 940, a term that never had a record counted on the data folder's word.
- **Fix:** It counts only if a node has written the folder where it is. That release left no stamp, so the files' times must show it: `head` and a segment were written by turns, and `identity` is not older than its birth.
  To doubt every such term, as a signer does (895), would bring back bug 940.
- **Test:** `a_term_from_a_release_that_kept_no_record_does_not_count_in_a_restored_folder`, and `just bugs -k 1347`.
- **Cost:** Without a signer, such a spare needs `take-over --force` once at the upgrade if its folder was ever copied with its times, or its file system keeps no times of birth.
- **Limit:** A snapshot passes, as it does with stamps. So can a restore that writes into the old files and also deletes the directory of terms, or one that copies files in parallel without their times.
