# Bug 704: a zeroed sector dropped a confirmed block

- **Found by:** a review of the known issues, and then an independent test of whole clusters.
- **How it showed:** After a power cut and one zeroed sector, a published block was gone with no report.
- **Cause:** Sets and their record shared a sync, so damage and a torn write looked alike.
- **Fix:** The sets are synced first, so a bad set is always damage. A first try erased a failed commit in one pass, which could leave the record without its sets; the fault tests caught that. See [the options](../sets-and-records.md).
- **Test:** `a_bad_sector_in_the_last_commit_before_a_power_cut_is_not_taken_for_a_torn_write`
- **Cost:** A second sync in each commit that completes blocks. Not timed.
- **After an upgrade:** If the power failed under `f09f8360` and the next start is of this release, a block that was torn then is held as damaged, and is fetched again.
  It cannot be told from a confirmed one, so dropping it would bring this bug back.
