# Bug 1001: the program that had filled a disk took the whole reserve

- **Found by:** a tester of the store, in the fix of bug 660.
- **How it showed:** While another program kept trying to append, the node saved one root and pruned nothing.
- **Cause:** For a seal or a checkpoint, the store gave all of its reserve but 16 KiB back to the file system.
- **Fix:** The room to root or prune its forks is never lent, up to 1/1024 of the disk. If nothing of a loan comes back, roots and prunes may use all that is left.
  A disk of under 16 MiB therefore lends as before. A program that takes every freed byte still keeps the node from storing blocks.
- **Tried:** Lending only the upkeep, keeping every fork's room on any disk, and keeping that of 16 forks. `record/known_722_archive_outage_leaves_the_disk_full.py` then failed 5 of 7, 1 of 1 and 1 of 3 runs on its disk of 5 MB.
  With the final fix, which should change nothing on that disk, it failed three runs that shared an overloaded machine with a build, and passed the next five. So load may explain some of the others.
- **Test:** `a_program_that_takes_all_free_space_gets_no_more_of_the_reserve_than_the_upkeep`, which failed without the fix, and `store/lent_reserve_is_taken.py`, which is a race.
- **Cost:** A checkpoint on a full disk has that much less room to merge runs.
