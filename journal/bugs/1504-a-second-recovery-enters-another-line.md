# Bug 1504: a second recovery enters another line of objects

- **Found by:** an independent test of random restores and recoveries, on real processes.
- **How it showed:** With two lines in the archive, one recovery left every block readable. After a second, or after one that was killed and run again, 28 of 36 final blocks gave `DATA_LOSS`. Every object was sound.
- **Cause:** Probably as in [bug 1503](1503-recover-splices-two-lines.md). The first recovery's own segments have no tags, and end where the other line has lost one. So that line seems to go on from them, and its records replace the folder's objects.
- **Fix:** That of bug 1503. It relies on the other line having an object with the number that the folder has lost. The case without one has not been tried.
- **Test:** `tools/second_recovery_enters_another_line.py`, which fails without the fix.
