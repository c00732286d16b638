# Bug 1231: a recovery forgot a sound fork that ended in zeros

- **Found by:** a tester, in the fix of bug 1079.
- **How it showed:** `recover` without the archive dropped the fork.
- **Cause:** Its zeros passed for holes, and its archived part for unreadable.
- **Fix:** That fix is undone. Only forks that the root rules out are forgotten.
- **Test:** `tools/recover_forgets_a_padded_block.py`.
- **Cost:** Bug 1079 is open again.
