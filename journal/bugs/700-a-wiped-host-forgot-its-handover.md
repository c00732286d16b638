# Bug 700: a wiped host forgot its handover

- **Found by** a reading of the documented limits, and then shown on real processes.
- **Seen:** It signed beside its successor.
- **Cause:** Only the data folder had the term.
- **Fix:** Each host also records it beside its key. See [the design](../right-to-sign.md).
- **Cost:** Both hosts must be upgraded before a handover, and each must be able to write to its directory of terms.
- **Test:** `a_host_that_has_handed_over_stands_by_on_a_new_data_folder_though_it_hears_no_other`
