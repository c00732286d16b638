# Bug 798: a full XFS hid the reserve from a restarted node

- **Found by:** an independent test of the store.
- **How it showed:** After a restart on a full XFS, nothing was rooted or pruned.
- **Cause:** A start allocates the reserve again, and XFS wants free space even for a range that the file has.
- **Fix:** If that fails, the store writes zeros over the rest of the file, and counts what it could write. The length alone proves nothing, since a restored copy may have a hole there.
- **Test:** `a_restarted_store_finds_its_reserve_on_a_disk_that_allocates_nothing_even_twice`, and `store/full_xfs_restart.py`.
- **Cost:** One write of the reserve, on a full disk only.
