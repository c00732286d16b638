# Bug 752: the history test was eased after it failed (open)

- **Found by:** a review of the tests and their history.
- **How it shows:** `d9d7b9a8` gave `tests/history/soak.py` a smaller `max_block_bytes`, and a second way to show that blocks moved.
- **Cause:** The test was changed, and the product was not. It no longer meets [bug 743](743-a-small-limit-was-not-kept.md).
- **Fix:** Undoing both changes failed. That form passed 22 runs on a release build, but with S3 it failed 2 of 48 on a debug build, so the eased form is back.
  In the failure that was examined, the joiner had moved 48 blocks and held 397 kB under a limit of 8 MB, while `archived_before` stayed 0.
  So the second way is needed. Undoing only the smaller `max_block_bytes` is left to try.
- **Test:** None of its own.
