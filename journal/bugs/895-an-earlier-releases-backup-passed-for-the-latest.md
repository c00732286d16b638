# Bug 895: an earlier release's backup passed for the latest record

- **Found by** an independent test of the fix of bug 703.
- **Seen:** A backup from `f09f8360` was restored with `cp -r`, and the signer signed a slot again.
- **Cause:** A line without a stamp counted as the operator's word, and that release wrote no stamps. Likewise an empty directory, which its `keygen` made, meant that nothing had been signed.
- **Fix:** That release padded its line, so the signer tells it from the operator's. It refuses that line, and the empty directory, until `kestrel migrate --signer`.
  Comparing the file's times was rejected: a backup that is copied over the file has the times of one that was written in place.
- **Test:** `records_from_before_stamps_are_refused_and_left_as_they_are_until_they_are_migrated`, seen to fail without the fix. The script of bug 946 now takes that upgrade step.
- **Cost:** One command for each key at the upgrade.
