# Bug 1077: the doctor approved an archive that could not be written

- **Found by:** an independent test of the tools for operators.
- **How it showed:** Two users shared an archive. `kestrel doctor` passed for a node that could not write to it.
- **Cause:** It wrote only at the archive's top, and the cluster's directory was the other user's.
- **Fix:** It also checks the directories that the next segments need. It makes none, or a doctor that root runs would shut the node out.
- **Test:** `the_doctor_does_not_approve_an_archive_that_takes_no_writes`.
- **Cost:** `Archive` has one more method, with a default. A policy of S3 that forbids only some prefixes is not found.
