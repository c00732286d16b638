# Bug 783: the check blamed what a running node had moved

- **Found by:** an independent test of the operator's tools.
- **How it showed:** 79 of 80 checks of a sound folder failed.
- **Cause:** The reader kept the state of its opening.
- **Fix:** After a flaw it reads the folder again. The flaw counts if the file is still in use, or the block is where it was. Otherwise the block is checked at its new place.
- **Test:** `what_a_running_node_moves_or_prunes_or_merges_during_the_check_is_no_flaw`
- **Cost:** None known.
