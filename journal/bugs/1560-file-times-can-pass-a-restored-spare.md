# Bug 1560: file times can pass a restored spare (open)

- **Found by** a review of [bug 1347](1347-a-spare-from-an-old-backup-signs.md), where it was admitted but had no line among the known issues. The review ran nothing.
- **How it shows:** A spare that has handed over can sign again if it is restored from a backup that `f09f8360` wrote, and the files' times look like the original's, as after a parallel copy.
- **Cause:** That release left no stamp, so only the files' times tell a copy. A snapshot passes. So can a parallel copy without times, or a restore into the old files that also deletes the directory of terms.
- **Fix:** None. Doubting every such term would bring back bug 940.
- **Test:** `tests/bugs/keys/file_times_pass_a_restored_spare.py` (`just bugs -k 1560`), which is expected to fail. It makes all files before it fills any, as a parallel copy may. Both hosts then sign one slot, and a peer holds the proof.
