# Bug 1840: a restored backup goes on into a line that has a gap

- **Found by** a search through what the fix of bug [1505](1505-a-restored-backup-enters-another-line.md) had left, and then shown on real processes.
- **Seen:** A restored backup had run on, and the archive had lost those objects of the other line that had the numbers of the folder's files. After `kestrel recover`, a final block gave `DATA_LOSS`.
  It began in a segment that had moved, and ended in a file. The search lost blocks at 47 seeds of 300.
- **Cause:** With a sound checkpoint, only the folder's files could contradict an object. So the other line's later objects passed for its continuation, and their records replaced the names of its earlier objects.
- **Fix:** Two objects of an earlier segment that have different seals show another line too. Beyond the folder's files, an object then joins its line only by a tag or a name. The search then lost nothing.
- **Cost:** If the archive goes beyond the folder, a recovery reads the labels and seals of objects that share a number, until two differ. The cost of bug 1505's fix, an import in place of a join, now also follows from an old second line.
- **Not covered:** A line that has lost every object from the parting to the folder's last file still passes for its continuation, since nothing tells them apart.
  But the archive then has no object to replace one of the folder's. A search of 300 such cases lost no block, nor did a second recovery or the next moves.
- **Test:** `just bugs -k 1840`, seen to fail without the fix.
