# Bug 2121: a mend waits for room that no move makes (open)

- **Found by** seed 4357167900 of the explorer, at `d7b8f3ca`. Later commits tell another story with it.
- **How it shows:** A damaged rooted block is fetched again, and is still unreadable after 40 s. The peers have it.
- **Cause:** Its sets are bulk, and are put off. 192 kB of sealed segments did not move, probably because a file stays until its damaged block is mended. Under a limit of 280 kB, bulk writes get 187 kB.
  The credit from other moves counts only above the limit, and each such move starts the wait of 30 s anew. So on a growing chain the mend may never come. No witness was waiting at the time.
- **Fix:** None was tried. The sets of a block for which a file stays could be let in at once, since only they free it.
- **Test:** None yet.
