# Bug 3303: a live copy of a node that forgets was recovered to an old root

- **Found by** an independent test of backups.
- **Seen:** The root was in slot 312 when `cp -a` began. `kestrel recover` gave the root 134, and the node stayed there, since its peers had forgotten the next blocks too.
- **Cause:** The node removed segments during the copy, and the record of that was in none of the copied files. The recovery ended the chain before the gap, as it does for any loss.
- **Fix:** If a whole segment is absent from a folder that may forget, each chain keeps its latest held root and begins after its last gap. The earlier blocks stay held, and the recovery
  asks the node to fill in towards them. So a segment that was really lost is still fetched again. The config says whether the node may forget, since a copy can lack even the first record of that.
  Such a recovery now also checks for room first, as one with an archive does.
- **Test:** `a_live_copy_of_a_folder_that_forgets_is_recovered_to_a_root_no_older_than_the_copy` copies the files in 40 random orders.
  `a_segment_that_is_lost_is_not_taken_for_forgotten` now mends the chain backwards from the gap, and asserts that the root never fell.
- **Cost:** Until the gap is filled, the slots before it read as before the start.
- **Not chosen:** Calling the gap forgotten would delete blocks that no client has named. Letting `ForgetBefore` move the start would leave a node stuck whose engine waits for its root before it forgets.
