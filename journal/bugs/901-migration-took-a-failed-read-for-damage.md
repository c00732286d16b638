# Bug 901: a migration took a passing read error for a bad sector

- **Found by:** the search through interrupted migrations, on seed 16.
- **How it showed:** An old file stayed behind. By reading, a sound fork could also be left out as damaged.
- **Cause:** A page that failed once was given as zeros.
- **Fix:** It must fail before and after another page of its file has been read.
- **Test:** `any_series_of_kills_power_cuts_and_failures_leaves_a_folder_that_comes_over_whole`
- **Cost:** A bad sector in a file of one page now stops the migration.
