# Bug 3307: the doctor told a node that forgets to use an archive

- **Found by** an independent test of the operator's tools.
- **Seen:** It warned of any disk with room for under a day of full blocks, and advised an archive, with which that node does not start.
- **Cause:** The check looked only at `[history]`.
- **Fix:** With `allow_forgetting`, it warns only below 100 slots of full blocks, and advises forgetting more.
- **Test:** `a_node_that_forgets_is_not_sent_to_an_archive_for_room`.
