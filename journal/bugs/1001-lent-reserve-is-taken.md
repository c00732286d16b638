# Bug 1001: the program that has filled a disk takes the whole reserve (open)

- **Found by:** a tester of the store, in the fix of bug 660.
- **How it showed:** While another program kept trying to append, the node saved one root and pruned nothing.
- **Cause:** For a seal or a checkpoint, the store gives all of its reserve but 16 KiB back to the file system.
- **Tried:** Lending only the upkeep, less what had not come back from earlier loans. This bug's script then passed 10 runs of 10. But `record/known_722_archive_outage_leaves_the_disk_full.py` failed 5 of 7 on its disk of 5 MB, against 0 of 6 without the change, so it was undone. Two causes are likely, and neither was checked: no space is left for merging runs, and entries that go to a run count twice, as a smaller upkeep and as a debt.
- **Test:** `a_program_that_takes_all_free_space_gets_no_more_of_the_reserve_than_the_upkeep`, which is expected to fail, and `store/lent_reserve_is_taken.py`, which is a race.
