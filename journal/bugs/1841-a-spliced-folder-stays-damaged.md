# Bug 1841: a folder that an earlier recovery has spliced stays damaged (dropped)

- **Found by** running the script of bug [1505](1505-a-restored-backup-enters-another-line.md) under `7af1a356`, and then upgrading.
- **Seen:** 30 of 109 final blocks gave `DATA_LOSS`. Neither `kestrel recover` nor `kestrel archive adopt` brought them back, nor did a recovery from `identity` alone.
- **Cause:** The splice made six of the folder's files pass for leftovers of the other line's objects. That same recovery removed them, even under a limit of 1 GB, and they never reached the archive.
- **Fix:** None is possible, since the bytes are in neither place. Only a peer or a backup has them. `f09f8360` lost nothing in this script.
- **Dropped:** Only `7af1a356` did this, and it was never released. So the bug is in no release, and its script is gone. The tests of bug 1505 guard the cause.
