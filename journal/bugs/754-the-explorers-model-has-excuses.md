# Bug 754: the explorer's model had excuses

**Found** by a review of the journal. The model had been taught to excuse what the explorer found.

**Fix.** The excuses for 710 and 720 went with those bugs, and seeds with bit 34 have a lane that lags.

- A gap in a subscriber's roots must now come with an error, which took the fix of bug 1112.
- A held cut must be saved at once, unless a full disk is being freed. Failing disks seem full, except in the seeds with bit 34.
- A recovery may call incomplete only a segment that was ruined or lost, one beyond a lost end, or a moved one if the archive was tampered with.

**Tests.** `they_do_so_when_a_lane_lags` and `only_a_cut_that_was_not_held_may_be_saved_in_parts`. **Cost.** None.

**The search** counted about 2,100 fresh seeds, 800 of them with lanes, on two builds from before the last fixes. It found bug 726, and two faults of recovery: a sound segment was called incomplete,
and a fork that had been taken from the archive became unreadable. Two runs starved until the watchdog ended them, and pass by themselves. Four mistakes of the explorer were mended:

- The engine took a cut for named once each tip had been part of some cut.
- The model expected a start in a lane that had begun at genesis.
- It took the undoing of a failed write for the removal of a block.
- It forgot which segments a replaced disk had lost.

**The last excuse.** Once a disk had been full, no cut of that process was checked. The excuse now ends when the held cuts and the latest accepted one are saved, and
`a_full_disk_excuses_no_cut_once_the_node_has_caught_up` is no longer marked. The seeds of the explorer's tests pass under that rule. No fresh seeds were searched.
That a failed start shortened the next root was [bug 1740](1740-a-failed-start-split-the-next-cut.md).
