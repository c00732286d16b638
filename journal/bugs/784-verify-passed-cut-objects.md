# Bug 784: the check passed objects that were cut short

- **Found by:** an independent test of the operator's tools.
- **How it showed:** All 38 objects lacked their ends, and no flaw was found.
- **Cause:** As [708](708-verify-missed-a-lost-object.md).
- **Fix:** The same.
- **Test:** `every_object_that_is_lost_or_cut_short_or_changed_is_named`
- **Cost:** The same.
