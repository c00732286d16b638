# Bug 752: the history test was eased after it failed

- **Found by:** a review of the tests and their history.
- **How it showed:** `d9d7b9a8` gave `tests/history/soak.py` a smaller `max_block_bytes`, and a second way to show that blocks moved.
- **Cause:** The test was changed, and the product was not. It no longer met [bug 743](743-a-small-limit-was-not-kept.md).
- **Fix:** Both changes are undone, now that bug 743 is fixed. That costs nothing.
- **Test:** `just history-s3`. In its first form it passed 12 runs of 12 on a release build, at loads of about 120 on 23 cores.
  It also passed 7 of 7 with the joiner's filling in put off by 12 s, which is the order that once failed it.
