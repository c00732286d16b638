# Bug 3562: a recovery that failed on a full disk shut out the node

- **Found by** an independent test of the operator's tools.
- **Seen:** `kestrel recover --quick` ran out of room halfway. The node, which could have freed the disk by forgetting, no longer started.
- **Cause:** A recovery checked for room first only if there was an archive.
- **Fix:** It does so for every folder that still opens.
- **Test:** `a_recovery_that_has_no_room_leaves_a_folder_that_opens`.
