# Bug 1411: an archive that was down was reported as working

- **Found by:** the script of [bug 734](734-unconnected-blocks-during-an-outage.md).
- **How it showed:** During an outage, a node below its limit reported no fault of its archive for seconds at a time.
- **Cause:** Any step of the archiver that changed something put off the check of the archive by 10 s. But a checkpoint or a seal never calls the archive.
- **Fix:** A check that is due is always made.
- **Test:** `a_checkpoint_that_the_archiver_writes_does_not_end_the_fault_of_its_archive`.
- **Cost:** A node that moves segments makes two more calls for each 10 s that its archiver rests.
