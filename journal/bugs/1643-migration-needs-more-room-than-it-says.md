# Bug 1643: a migration needs more room than it says

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** A folder of 130 MB had blocks of 8 MB, an archive and a limit of 160 MB. With 235 MB free, three tries of `kestrel migrate` failed, and each asked for the folder's size and 100 MB more.
  The guide asks only for room for a second copy. With 335 MB free it succeeded.
- **Cause:** The copy keeps up to nearly the whole limit, and `copy_chain` writes 16 blocks on top of that before any segment moves. A full disk makes none move sooner.
- **Fix:** Blocks share a commit only up to 8 MiB, and segments move between the commits.
- **Test:** `just bugs -k 1643`, which fails without the fix.
- **Cost:** Two syncs for each 8 MiB, where there were two for each 16 blocks.
