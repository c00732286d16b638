# Bug 1430: the copy of a first host's terms was not written

- **Found by** a review of the fix of bug 1208.
- **Seen:** `DATA_DIR.terms` did not exist under the systemd unit, nor at a host that had handed over earlier. So bug 1208 stayed for both.
- **Cause:** The unit let the node write nothing else in `/var/lib`, and only a change of term wrote the copy.
- **Fix:** The unit makes that directory, and each start with a term writes the copy, in the background.
- **Test:** `a_host_that_has_handed_over_copies_its_record_beside_its_data_folder_when_it_starts` and `the_systemd_unit_lets_the_node_write_its_data_folder_and_the_copy_of_its_terms`, both seen to fail without the fix.
  The second reads the unit, which was not run under systemd.
- **Cost:** Two small writes at such a host's start.
