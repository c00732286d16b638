# Bug 1230: a recovery forgot a small block with a zeroed sector

- **Found by:** a tester, in the fix of bug 1079.
- **How it showed:** The block was gone, and `--verify` found no flaw.
- **Cause:** Its one whole page was zeros, which passed for a prune.
- **Fix:** That fix is undone. Only forks that the root rules out are forgotten.
- **Test:** `tools/recover_forgets_a_small_block.py`.
- **Cost:** Bug 1079 is open again.
