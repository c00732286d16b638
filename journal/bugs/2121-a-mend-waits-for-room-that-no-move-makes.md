# Bug 2121: a mend waits for room that no move makes

- **Found by** seed 4357167900 of the explorer, at `d7b8f3ca`. Later commits tell another story with it.
- **How it shows:** A damaged rooted block is fetched again, and is still unreadable after 40 s. The peers have it.
- **Cause:** Its sets are bulk, and are put off. A file stays until its damaged block is mended, but the limit took every sealed segment for one that can move.
  With that seed, such files took all 192,512 bytes of the sealed segments, and under a limit of 280 kB bulk writes get 187 kB.
  The credit from other moves counts only above the limit, and each such move starts the wait of 30 s anew. So on a growing chain the mend may never come.
- **Fix:** A bulk write was already let in if all was in the last segment, since waiting would make no room. The files that stay for damage now count with that segment.
  Whatever can move still has to move first, so bulk writes keep to the archive's pace.
- **Not chosen:** Letting in the sets of a damaged block at once. That is one more rule, and catching up would still starve behind a block that no peer can give.
- **Test:** `damaged_blocks_are_mended_although_the_files_that_stay_for_them_take_all_the_room`, in the store's `archive/room.rs`, with an ample disk and a nearly full one.
  The seed passes at `d7b8f3ca` once the fix is applied there.
