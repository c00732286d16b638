# Bug 960: a half-removed copy stopped the next migration

- **Found by:** the random test of migrations, once a change of the store had shifted its steps.
- **How it showed:** `migrate` failed with no fault, and said to migrate again. Nothing was lost.
- **Cause:** A try that had failed was interrupted while it removed its copy, and the next took the rest for a copy to go on with.
- **Fix:** A migration that finds an earlier copy damaged begins anew by itself.
- **Test:** `any_series_of_kills_power_cuts_and_failures_leaves_a_folder_that_comes_over_whole`, seed 25.
- **Cost:** None.
