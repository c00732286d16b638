# Bug 1131: a resumed recovery forgot the roots behind a gap

- **Found by:** the search through restored backups, at seed 532, and at 624.
- **How it showed:** An interrupted recovery ended with an earlier root than an uninterrupted one.
- **Cause:** Only memory had a root that a gap parted from its chain, and only the latest of each lane.
- **Fix:** A recovery keeps all of them, writes them to its checkpoints and to the log, and tries them again at the end. They are ordinary root records that come before their forks, so a start and earlier releases ignore them.
- **Test:** `a_resumed_recovery_remembers_the_roots_behind_a_gap`. It failed without the fix.
- **Cost:** About one record for each gap.
