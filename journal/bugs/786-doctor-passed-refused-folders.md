# Bug 786: the doctor passed folders that the node refused

- **Found by:** an independent test of the operator's tools.
- **How it showed:** It exited with 0 without `head`, and without the archive of moved blocks.
- **Cause:** It looked only for an absent folder.
- **Fix:** It runs the start's own checks of the folder, through `Node::check_folder`.
- **Test:** `the_doctor_fails_a_folder_that_the_node_would_refuse`
- **Cost:** None known.
